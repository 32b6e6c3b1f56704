package io.oneheap.admin.inspect;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.operator.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An object as the stripe stores it.
 *
 * @param slots its first slots; a packed one is its bits, as a {@code Long}
 */
record Stored(int type, int width, int length, List<@Nullable Object> slots) {
  static Stored read(Reply.Saved saved, int maxSlots) {
    Input in = saved.body();
    int width = Body.readWidth(in);
    int length = Body.readLength(in);
    List<@Nullable Object> slots = new ArrayList<>();
    while (slots.size() < Math.min(length, maxSlots)) {
      slots.add(width == Body.VALUES ? Values.read(in) : Long.valueOf(readBits(in, width)));
    }
    return new Stored(saved.type(), width, length, slots);
  }

  private static long readBits(Input in, int width) {
    long bits = 0;
    for (int i = 0; i < width; i++) {
      bits |= (long) in.readByte() << (Byte.SIZE * i);
    }
    return bits;
  }

  boolean packed() {
    return width != Body.VALUES;
  }

  @Nullable Object slot(int index) {
    return index < slots.size() ? slots.get(index) : null;
  }

  /** Returns the primitive of the named type that has these bits, or null if it is no primitive. */
  static @Nullable Object primitive(String type, long bits) {
    return switch (type) {
      case "boolean" -> Boolean.valueOf(bits != 0);
      case "byte" -> Byte.valueOf((byte) bits);
      case "char" -> Character.valueOf((char) bits);
      case "short" -> Short.valueOf((short) bits);
      case "int" -> Integer.valueOf((int) bits);
      case "long" -> Long.valueOf(bits);
      case "float" -> Float.valueOf(Float.intBitsToFloat((int) bits));
      case "double" -> Double.valueOf(Double.longBitsToDouble(bits));
      default -> null;
    };
  }
}
