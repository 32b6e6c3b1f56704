package com.example.trips;

import static com.example.trips.TripSite.note;

import jakarta.websocket.RemoteEndpoint;
import jakarta.websocket.SendHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The remote endpoint of a container whose frames the agent does not know. It notes each text. */
final class OtherContainer implements RemoteEndpoint.Async {
  private final String gate;

  OtherContainer(String gate) {
    this.gate = gate;
  }

  /** The container's own way to send, which no standard names. */
  void push(String text) {
    note(text + gate);
  }

  @Override
  public Future<Void> sendText(String text) {
    push(text);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void sendText(String text, SendHandler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Future<Void> sendBinary(ByteBuffer data) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sendBinary(ByteBuffer data, SendHandler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Future<Void> sendObject(Object data) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sendObject(Object data, SendHandler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getSendTimeout() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setSendTimeout(long millis) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setBatchingAllowed(boolean isAllowed) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean getBatchingAllowed() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void flushBatch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sendPing(ByteBuffer data) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sendPong(ByteBuffer data) {
    throw new UnsupportedOperationException();
  }
}
