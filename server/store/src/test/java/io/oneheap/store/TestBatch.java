package io.oneheap.store;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.Rewind;
import java.util.Arrays;
import java.util.List;

/** Writes a batch's changes, or a body. */
final class TestBatch {
  private final Output out = new Output();

  static Input values(Object... slots) {
    return body(Body.VALUES, Arrays.asList(slots));
  }

  static Input body(int width, List<Object> slots) {
    Output body = new Output();
    Body.writeHeader(body, width, slots.size());
    for (Object slot : slots) {
      if (width == Body.VALUES) {
        Values.write(body, slot);
      } else {
        long bits = slot instanceof Long number ? number : 0;
        body.writeBytes(new Output(8).writeFixed(bits).array(), 0, width);
      }
    }
    return body.toInput();
  }

  static byte[] bytes(Input in) {
    return new Output().writeBytes(in).toArray();
  }

  /** Reads an old version in the smallest slices. */
  static StoredVersion readAt(ObjectStore store, long id, long moment) {
    Rewind rewind = store.past().rewind(id);
    Allowance work;
    do {
      work = new Allowance(1);
    } while (!rewind.backTo(moment, work));
    return rewind.version(moment, work);
  }

  TestBatch on(long id) {
    if (out.size() > 0) {
      Changes.end(out);
    }
    Changes.begin(out, id);
    return this;
  }

  TestBatch create(int type, Input body) {
    return create(type, 0, body);
  }

  TestBatch create(int type, int hash, Input body) {
    Changes.create(out, type, hash, body);
    return this;
  }

  TestBatch set(int slot, Object value) {
    Changes.set(out, slot);
    Values.write(out, value);
    return this;
  }

  TestBatch splice(int index, int removed, int inserted) {
    Changes.splice(out, index, removed, inserted);
    return this;
  }

  /** Returns the changes in the middle of a larger array, as they are in a frame. */
  Input changes() {
    Output frame = new Output().writeByte(-1).writeBytes(out.toInput());
    Changes.end(frame);
    frame.writeByte(-1);
    return new Input(frame.array(), 1, frame.size() - 2);
  }
}
