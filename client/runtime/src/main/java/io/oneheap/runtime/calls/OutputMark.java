package io.oneheap.runtime.calls;

import io.oneheap.runtime.jvm.JdkInternals;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A place in Jackson's JSON output, between two values. A generator can return there while all that
 * follows is in its buffer, or is {@link HeldOutput}.
 */
final class OutputMark {
  private static final Set<String> GENERATORS =
      Set.of("UTF8JsonGenerator", "WriterBasedJsonGenerator");

  private static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          Map<String, Field> byName = new HashMap<>();
          for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              byName.putIfAbsent(field.getName(), field);
            }
          }
          return byName;
        }
      };

  private record Saved(Object owner, Field field, @Nullable Object value) {}

  private final Object provider;
  private final Object generator;
  private final List<Saved> saved = new ArrayList<>();
  private boolean hasEveryField = true;
  private boolean hasBuffer;
  private @Nullable HeldOutput held;
  private List<Object> heldPieces = List.of();

  private OutputMark(Object provider, Object generator) {
    this.provider = provider;
    this.generator = generator;
    save(generator, "_outputTail");
    if (writesChars()) {
      save(generator, "_outputHead");
    }
    boolean isJackson2 = FIELDS.get(generator.getClass()).containsKey("_writeContext");
    Object context = save(generator, isJackson2 ? "_writeContext" : "_streamWriteContext");
    if (context != null) { // It decides what separates this value from the last.
      save(context, "_index");
      save(context, "_gotName");
    }
    Field field =
        FIELDS.get(generator.getClass()).get(isJackson2 ? "_cfgPrettyPrinter" : "_prettyPrinter");
    Object printer = field == null ? null : JdkInternals.get(generator, field);
    if (printer != null && FIELDS.get(printer.getClass()).containsKey("_nesting")) {
      save(printer, "_nesting"); // A run that throws leaves it indented.
    }
  }

  /** Marks where a provider is about to write. Returns null if that could not be taken back. */
  static @Nullable OutputMark before(Object provider, @Nullable Object generator) {
    if (generator == null || !GENERATORS.contains(generator.getClass().getSimpleName())) {
      return null;
    }
    OutputMark mark = new OutputMark(provider, generator);
    // An object that has had an id would be written as that id alone.
    boolean hasNoIds =
        mark.save(provider, "_seenObjectIds") == null
            && mark.save(provider, "_objectIdGenerators") == null;
    Field target =
        FIELDS.get(generator.getClass()).get(mark.writesChars() ? "_writer" : "_outputStream");
    if (!hasNoIds || !mark.hasEveryField || target == null) {
      return null;
    }
    Object stream = JdkInternals.get(generator, target);
    mark.held = stream == null ? null : HeldOutput.begin(stream, mark);
    return mark;
  }

  private boolean writesChars() {
    return FIELDS.get(generator.getClass()).containsKey("_writer");
  }

  /** Precedes the generator's use of its buffer for more output. */
  void saveBuffer() {
    if (!hasBuffer) {
      hasBuffer = true;
      save(generator, "_outputBuffer");
    }
  }

  /** Writes out what has been held back, as the rendering ends. */
  void end() throws IOException {
    if (held != null) {
      held.end();
    }
  }

  /** Marks where the same generator is now, with a copy of what it has written. */
  OutputMark withOutputSince() {
    OutputMark end = new OutputMark(provider, generator);
    end.saveBuffer();
    end.held = held;
    end.heldPieces = held == null ? List.of() : held.pieces();
    return end;
  }

  void restore() {
    if (held != null) {
      held.replaceWith(heldPieces);
    }
    for (Saved each : saved) {
      // A buffer is lent to the generator, which must give that very array back.
      Object present = JdkInternals.get(each.owner, each.field);
      if (each.value instanceof byte[] bytes && present != null) {
        System.arraycopy(bytes, 0, present, 0, bytes.length);
      } else if (each.value instanceof char[] chars && present != null) {
        System.arraycopy(chars, 0, present, 0, chars.length);
      } else {
        JdkInternals.set(each.owner, each.field, each.value);
      }
    }
  }

  private @Nullable Object save(Object owner, String name) {
    Field field = FIELDS.get(owner.getClass()).get(name);
    if (field == null) {
      hasEveryField = false;
      return null;
    }
    Object value = JdkInternals.get(owner, field);
    if (value instanceof byte[] bytes) {
      value = bytes.clone();
    } else if (value instanceof char[] chars) {
      value = chars.clone();
    }
    saved.add(new Saved(owner, field, value));
    return value;
  }
}
