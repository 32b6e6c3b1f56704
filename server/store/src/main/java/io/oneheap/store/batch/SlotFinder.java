package io.oneheap.store.batch;

import static io.oneheap.store.batch.SlotOffsets.STRIDE;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.BodySource;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds where a body's slots start, in rising order, copying out only the parts it must read. */
final class SlotFinder {
  private static final int MAX_HEADER_BYTES = 20;

  private final BodySource body;
  private final Output buffer;
  private final int width;
  private final int length;
  private final int headerBytes;
  private IntArrayList slotOffsets = new IntArrayList();

  /** Part of the body, from {@link #windowOffset} on, read as far as the start of {@link #slot}. */
  private Input window;

  private int windowOffset;
  private int slot = -1;

  SlotFinder(BodySource body, Output buffer) {
    this.body = body;
    this.buffer = buffer;
    window = copy(0, Math.min(body.size(), MAX_HEADER_BYTES));
    width = Body.readWidth(window);
    length = window.readInt(Limits.OBJECT_SLOTS);
    headerBytes = window.position();
  }

  int width() {
    return width;
  }

  int length() {
    return length;
  }

  /** Uses and extends the offsets that are known for this stored object, if it is long. */
  void use(SlotOffsets known, long id) {
    if (width == Body.VALUES && length > 4 * STRIDE) {
      slotOffsets = known.of(id);
    }
  }

  /** Returns where a slot starts, or for {@link #length}, where the body ends. */
  int offsetOf(int wanted) {
    if (wanted == length) {
      return body.size();
    }
    if (width != Body.VALUES || wanted == 0) {
      return headerBytes + wanted * width;
    }
    int passed = Math.min(wanted / STRIDE, slotOffsets.size());
    if (passed * STRIDE > slot) {
      slot = passed * STRIDE;
      windowOffset = passed == 0 ? headerBytes : slotOffsets.getInt(passed - 1);
      int end = passed < slotOffsets.size() ? slotOffsets.getInt(passed) : body.size();
      window = copy(windowOffset, end - windowOffset);
    }
    while (slot < wanted) {
      Values.skip(window);
      slot++;
      if (slot == (slotOffsets.size() + 1) * STRIDE) {
        slotOffsets.add(windowOffset + window.position());
      }
    }
    return windowOffset + window.position();
  }

  private Input copy(int from, int count) {
    buffer.clear();
    body.copy(from, count, buffer);
    return buffer.toInput();
  }
}
