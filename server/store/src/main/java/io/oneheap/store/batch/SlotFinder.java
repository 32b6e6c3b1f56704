package io.oneheap.store.batch;

import static io.oneheap.store.batch.SlotOffsets.STRIDE;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.BodySource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds where a body's slots start, in rising order, copying out only the parts it must read. */
final class SlotFinder {
  private static final int MAX_HEADER_BYTES = 20;

  private final BodySource body;
  private final Output buffer;
  private final int width;
  private final int length;
  private final int headerBytes;
  private @Nullable LongArrayList marks;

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
    if (width == Body.VALUES && SlotOffsets.isLong(length)) {
      marks = known.of(id);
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
    LongArrayList known = marks;
    if (known != null) {
      leapTowards(wanted, known);
    } else if (slot < 0) {
      startAt(0, headerBytes, body.size());
    }
    walkTo(wanted);
    return windowOffset + place;
  }

  /** Returns how many slots from the last that was found can change without moving a mark. */
  int slotsUntilMark(int found) {
    LongArrayList known = marks;
    return known == null
        ? STRIDE
        : Math.min(
            STRIDE,
            SlotOffsets.slotOf(markAt(known, SlotOffsets.countBefore(known, found + 1))) - found);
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

  /** Goes to the last mark before a slot. Where marks are far apart, it first adds more. */
  private void leapTowards(int wanted, LongArrayList known) {
    int passed = SlotOffsets.countBefore(known, wanted + 1);
    long from = markAt(known, passed - 1);
    if (SlotOffsets.slotOf(from) <= slot) {
      return;
    }
    long until = markAt(known, passed);
    startAt(SlotOffsets.slotOf(from), SlotOffsets.offsetOf(from), SlotOffsets.offsetOf(until));
    if (SlotOffsets.slotOf(until) - slot > 2 * STRIDE) {
      LongArrayList found = new LongArrayList();
      while (slot + STRIDE < SlotOffsets.slotOf(until)) {
        walkTo(slot + STRIDE);
        found.add(SlotOffsets.mark(slot, windowOffset + place));
      }
      known.addAll(passed, found);
      slot = -1;
      leapTowards(wanted, known);
    }
  }

  /** The body's start and its end count as marks, on either side of those that are known. */
  private long markAt(LongArrayList known, int index) {
    if (index < 0) {
      return SlotOffsets.mark(0, headerBytes);
    }
    return index < known.size() ? known.getLong(index) : SlotOffsets.mark(length, body.size());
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
