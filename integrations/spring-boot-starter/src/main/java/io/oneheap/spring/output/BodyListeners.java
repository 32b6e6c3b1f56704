package io.oneheap.spring.output;

import jakarta.servlet.ReadListener;
import jakarta.servlet.WriteListener;
import java.io.IOException;

/** Has the listeners of non-blocking input and output work for their request. */
final class BodyListeners {
  private BodyListeners() {}

  record Reading(ReadListener listener, ResponseGate gate) implements ReadListener {
    @Override
    public void onDataAvailable() throws IOException {
      gate.<IOException>callBack(listener::onDataAvailable);
    }

    @Override
    public void onAllDataRead() throws IOException {
      gate.<IOException>callBack(listener::onAllDataRead);
    }

    @Override
    public void onError(Throwable failure) {
      gate.callBack(() -> listener.onError(failure));
    }
  }

  record Writing(WriteListener listener, ResponseGate gate) implements WriteListener {
    @Override
    public void onWritePossible() throws IOException {
      gate.<IOException>callBack(listener::onWritePossible);
    }

    @Override
    public void onError(Throwable failure) {
      gate.callBack(() -> listener.onError(failure));
    }
  }
}
