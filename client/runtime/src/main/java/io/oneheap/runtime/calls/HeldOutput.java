package io.oneheap.runtime.calls;

import io.oneheap.node.section.Rendering;
import io.oneheap.runtime.sharing.Seals;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what Jackson writes to a stream during a sealed rendering, so that the rendering can
 * run again. Its generators call this. Not for programs.
 */
public final class HeldOutput {
  /** In bytes or characters. Output that is bound for memory anyway has no limit. */
  private static final int MAX_LENGTH = 1 << 20;

  private static final ThreadLocal<@Nullable HeldOutput> CURRENT = new ThreadLocal<>();

  private final Object target;
  private final OutputMark start;

  /** Arrays of bytes for a stream, or of characters for a writer. */
  private final List<Object> pieces = new ArrayList<>();

  private long length;

  private HeldOutput(Object target, OutputMark start) {
    this.target = target;
    this.start = start;
  }

  /** Holds the current thread's output to a target back, until {@link #end}. */
  static HeldOutput begin(Object target, OutputMark start) {
    HeldOutput held = new HeldOutput(target, start);
    CURRENT.set(held);
    return held;
  }

  public static void write(OutputStream target, byte[] bytes, int from, int count)
      throws IOException {
    HeldOutput held = withRoom(target, count);
    if (held != null) {
      held.add(Arrays.copyOfRange(bytes, from, from + count));
    } else {
      writingTo(target);
      target.write(bytes, from, count);
    }
  }

  public static void write(Writer target, char[] chars, int from, int count) throws IOException {
    HeldOutput held = withRoom(target, count);
    if (held != null) {
      held.add(Arrays.copyOfRange(chars, from, from + count));
    } else {
      writingTo(target);
      target.write(chars, from, count);
    }
  }

  /** Precedes any other use of a generator's target. */
  public static void writingTo(@Nullable Object target) throws IOException {
    HeldOutput held = CURRENT.get();
    if (held != null && held.target == target) {
      held.writeOut();
    }
    Seals.writingTo(target);
  }

  private static @Nullable HeldOutput withRoom(Object target, int count) {
    HeldOutput held = CURRENT.get();
    Rendering seal = Seals.unbroken();
    if (held == null || held.target != target || seal == null) {
      return null;
    }
    boolean fits = held.length + count <= MAX_LENGTH || Seals.staysInside(target);
    if (!fits || seal.hasWrittenOut() || !seal.isLikelyToLock()) {
      return null;
    }
    seal.check(); // The reader of a cursor's rows, say, must not wait for more of them.
    return seal.isUnbroken() ? held : null;
  }

  private void add(Object piece) {
    start.saveBuffer();
    pieces.add(piece);
    length += Array.getLength(piece);
  }

  List<Object> pieces() {
    return List.copyOf(pieces);
  }

  void replaceWith(List<Object> earlier) {
    pieces.clear();
    length = 0;
    earlier.forEach(this::add);
  }

  void end() throws IOException {
    CURRENT.set(null);
    writeOut();
  }

  private void writeOut() throws IOException {
    List<Object> due = pieces();
    replaceWith(List.of());
    for (Object piece : due) {
      Seals.writingTo(target);
      if (piece instanceof byte[] bytes) {
        ((OutputStream) target).write(bytes, 0, bytes.length);
      } else if (piece instanceof char[] chars) {
        ((Writer) target).write(chars, 0, chars.length);
      }
    }
  }
}
