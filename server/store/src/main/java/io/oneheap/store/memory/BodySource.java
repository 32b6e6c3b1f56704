package io.oneheap.store.memory;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/** The bytes of a body that is to be changed, whether it is stored or arrives with the batch. */
public interface BodySource {
  int size();

  void copy(int from, int count, Output to);

  static Input emptyBody() {
    return new Input(new byte[] {Body.VALUES, 0});
  }

  static BodySource of(Input body) {
    return new BodySource() {
      @Override
      public int size() {
        return body.remaining();
      }

      @Override
      public void copy(int from, int count, Output to) {
        to.writeBytes(body.array(), body.position() + from, count);
      }
    };
  }
}
