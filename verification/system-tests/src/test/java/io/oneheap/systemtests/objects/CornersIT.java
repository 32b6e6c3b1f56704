package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Externalizable;
import java.io.IOException;
import java.io.ObjectInput;
import java.io.ObjectInputStream;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** The rarer forms of values, classes and copies that real programs have. */
class CornersIT extends TwoNodes {
  private static Object[] extremes() {
    try {
      return new Object[] {
        new BigDecimal("1.10"),
        new BigDecimal("-1E+400"),
        Instant.MAX,
        LocalDate.MIN,
        Year.of(-5),
        Duration.ofNanos(-1),
        LocalDateTime.of(2026, 10, 25, 1, 30)
            .atZone(ZoneId.of("Europe/London"))
            .withLaterOffsetAtOverlap(),
        DayOfWeek.MONDAY,
        ChronoUnit.DAYS,
        Locale.ROOT,
        Locale.forLanguageTag("de-CH-u-co-phonebk"),
        new URI("https", "example.com", "/a b/\u00e9", "top"),
        "lone \ud800 surrogate \0",
        Optional.empty(),
        Optional.of(Optional.of(1)),
        OptionalInt.of(1),
        OptionalLong.empty(),
        OptionalDouble.of(-0.0)
      };
    } catch (URISyntaxException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void extremeValuesArriveEqual() {
    share(CornersIT::extremes).on(bob, values -> assertThat(values.clone()).isEqualTo(extremes()));
  }

  private static IntSupplier counterFrom(int start) {
    int[] calls = {0};
    return new IntSupplier() {
      @Override
      public synchronized int getAsInt() {
        return start + calls[0]++;
      }
    };
  }

  @Test
  void anAnonymousClassKeepsWhatItCaptured() {
    Root<IntSupplier> root = share(() -> counterFrom(10));
    root.on(bob, counter -> assertThat(counter.getAsInt()).isEqualTo(10));
    root.on(alice, counter -> assertThat(counter.getAsInt()).isEqualTo(11));
  }

  @Test
  void reflectionSetsAnElement() {
    Root<long[]> root = share(() -> new long[2]);
    root.locked(
        bob,
        numbers -> {
          Array.setInt(numbers, 1, 7);
          assertThatThrownBy(() -> Array.set(numbers, 0, "a"))
              .isInstanceOf(IllegalArgumentException.class);
          assertThatThrownBy(() -> Array.set(numbers, 2, 1L))
              .isInstanceOf(ArrayIndexOutOfBoundsException.class);
        });
    root.locked(alice, numbers -> assertThat(new Gson().toJson(numbers)).isEqualTo("[0,7]"));
  }

  static class Custom implements Serializable {
    private static final long serialVersionUID = 1;
    int kept = 1;
    transient int doubled;
    Custom self = this;

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.defaultWriteObject();
      out.writeInt(2 * kept);
    }

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
      in.defaultReadObject();
      doubled = in.readInt();
    }
  }

  public static class External implements Externalizable {
    private static final long serialVersionUID = 1;
    int kept = 1;

    public External() {}

    @Override
    public void writeExternal(ObjectOutput out) throws IOException {
      out.writeInt(kept);
    }

    @Override
    public void readExternal(ObjectInput in) throws IOException {
      kept = in.readInt();
    }
  }

  record Both(Custom custom, External external) implements Serializable {}

  @Test
  void classesThatSerializeThemselvesWriteSharedState() {
    share(() -> new Both(new Custom(), new External()))
        .locked(
            bob,
            both -> {
              both.custom().kept = 2;
              both.external().kept = 3;
              ByteArrayOutputStream bytes = new ByteArrayOutputStream();
              new ObjectOutputStream(bytes).writeObject(both);
              Both copy =
                  (Both)
                      new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray()))
                          .readObject();
              assertThat(List.of(copy.custom().kept, copy.custom().doubled, copy.external().kept))
                  .containsExactly(2, 4, 3);
              assertThat(copy.custom().self == copy.custom()).isTrue();
            });
  }

  @Test
  void listsAndArraysNested100000DeepAreShared() {
    share(
            () -> {
              Object inner = "end";
              for (int depth = 0; depth < 50_000; depth++) {
                List<Object> list = new ArrayList<>();
                list.add(new Object[] {inner});
                inner = list;
              }
              return new Box(inner);
            })
        .on(
            alice,
            box -> {
              int depth = 0;
              for (Object at = box.value; at instanceof List<?> list; depth += 2) {
                at = ((Object[]) list.get(0))[0];
              }
              assertThat(depth).isEqualTo(100_000);
            });
  }
}
