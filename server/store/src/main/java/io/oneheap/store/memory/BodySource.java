package io.oneheap.store.memory;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import java.util.Arrays;

/** The bytes of a body that is to be changed, whether it is stored or arrives with the batch. */
public interface BodySource {
  /** Nulls or zeros, as many as are asked for. */
  BodySource BLANKS =
      new BodySource() {
        @Override
        public int size() {
          return Integer.MAX_VALUE;
        }

        @Override
        public void copy(int from, int count, Output to) {
          int start = to.reserve(count);
          Arrays.fill(to.array(), start, to.size(), (byte) Values.NULL);
        }
      };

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
