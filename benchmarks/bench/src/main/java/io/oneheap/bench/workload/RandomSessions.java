package io.oneheap.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.larkspur.Session;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Fills sessions with data that does not compress well: texts of 8 to 64 letters, and numbers. */
public final class RandomSessions {
  private static final int SHORTEST_TEXT = 8;
  private static final int LONGEST_TEXT = 64;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getFields())
              .filter(field -> !field.isSynthetic() && !Modifier.isStatic(field.getModifiers()))
              .sorted(Comparator.comparing(Field::getName))
              .toList();
        }
      };

  private RandomSessions() {}

  /** The same seed and id give the same session, so that the audit can make it again. */
  public static Session create(long seed, int id) {
    Session session = new Session();
    try {
      fill(session, new SplittableRandom(seed + id));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("A public field is out of reach", e);
    }
    return session;
  }

  private static void fill(Object part, SplittableRandom random) throws IllegalAccessException {
    for (Field field : FIELDS.get(part.getClass())) {
      if (field.getType() == String.class) {
        field.set(part, text(random));
      } else if (field.getType() == long.class) {
        field.setLong(part, random.nextLong());
      } else {
        fill(field.get(part), random);
      }
    }
  }

  static String text(SplittableRandom random) {
    byte[] letters = new byte[random.nextInt(SHORTEST_TEXT, LONGEST_TEXT + 1)];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = (byte) random.nextInt('a', 'z' + 1);
    }
    return new String(letters, ISO_8859_1);
  }
}
