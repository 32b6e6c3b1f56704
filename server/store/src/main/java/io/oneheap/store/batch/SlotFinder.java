package io.oneheap.store.batch;

import static io.oneheap.store.batch.SlotOffsets.STRIDE;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.BodySource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds where a body's slots start, in rising order, copying out only the parts it must read. */
final class SlotFinder {
  private static final int MAX_HEADER_BYTES = 20;

  private final BodySource body;
  private final Output buffer;
  private final int width;
  private final int length;
  private final int headerBytes;
  private @Nullable IntArrayList slotOffsets;

  /** The buffer has the body from this offset on. */
  private int windowOffset;

  /** The last slot that was found, and where it starts in the buffer. */
  private int slot = -1;

  private int place;

  SlotFinder(BodySource body, Output buffer) {
    this.body = body;
    this.buffer = buffer;
    copy(0, Math.min(body.size(), MAX_HEADER_BYTES));
    Input header = buffer.toInput();
    width = Body.readWidth(header);
    length = header.readInt(Limits.OBJECT_SLOTS);
    headerBytes = header.position();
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
    IntArrayList known = slotOffsets;
    if (known != null) {
      leapTowards(wanted, known);
    } else if (slot < 0) {
      startAt(0, headerBytes, body.size());
    }
    walkTo(wanted);
    return windowOffset + place;
  }

  /** Adds a slot to {@code out}. One past the end counts as null or zero. */
  void copySlot(int wanted, Output out) {
    if (wanted < length) {
      int offset = offsetOf(wanted);
      body.copy(offset, offsetOf(wanted + 1) - offset, out);
    } else {
      int bytes = Math.max(1, width);
      out.writeBytes(new byte[bytes], 0, bytes);
    }
  }

  /** Goes to the last multiple of the stride before a slot, noting those that were not known. */
  private void leapTowards(int wanted, IntArrayList known) {
    int passed = Math.min(wanted / STRIDE, known.size());
    if (passed * STRIDE > slot) {
      int start = passed == 0 ? headerBytes : known.getInt(passed - 1);
      startAt(passed * STRIDE, start, passed < known.size() ? known.getInt(passed) : body.size());
    }
    while (known.size() < wanted / STRIDE) {
      walkTo((known.size() + 1) * STRIDE);
      known.add(windowOffset + place);
    }
  }

  private void startAt(int first, int start, int end) {
    slot = first;
    place = 0;
    windowOffset = start;
    copy(start, end - start);
  }

  private void walkTo(int wanted) {
    place = Values.skipChecked(buffer.array(), place, wanted - slot);
    slot = Math.max(slot, wanted);
  }

  private void copy(int from, int count) {
    buffer.clear();
    body.copy(from, count, buffer);
  }
}
