package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.unwoven.Neighbour;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FieldsIT extends TwoNodes {
  enum Colour {
    RED,
    GREEN {
      @Override
      public String toString() {
        return "a constant with a body";
      }
    }
  }

  static class Everything {
    boolean flag;
    byte tiny = -1;
    char letter = '\uffff';
    short small = -2;
    int number = -3;
    long big = Long.MIN_VALUE;
    float single = Float.NaN;
    double wide = -0.0;
    String text = "sch\u00f6n \ud83d";
    Colour colour = Colour.RED;
    Integer boxed;
    final long fixed = System.identityHashCode(this) >= 0 ? 7 : 0;
    transient String local = "mine";

    String describe() {
      return "%s %s %s %s %s %s %s %s %s %s %s %s"
          .formatted(
              flag,
              tiny,
              (int) letter,
              small,
              number,
              big,
              single,
              wide,
              text,
              colour,
              boxed,
              fixed);
    }

    void change() {
      flag = true;
      tiny++;
      letter--;
      small *= 2;
      number += 5;
      big--;
      single = 1.5f;
      wide = Math.PI;
      text = null;
      colour = Colour.GREEN;
      boxed = 1000;
    }
  }

  @Test
  void fieldsOfEveryKindArriveAndChange() {
    Root<Everything> root = share(Everything::new);
    root.locked(
        bob,
        shared -> {
          assertThat(shared.describe()).isEqualTo(new Everything().describe());
          shared.change();
        });
    root.locked(
        alice,
        shared -> {
          Everything plain = new Everything();
          plain.change();
          assertThat(shared.describe()).isEqualTo(plain.describe());
        });
  }

  @Test
  void transientFieldsStayOnTheirNodeAndNeedNoLock() {
    Root<Everything> root = share(Everything::new);
    root.on(
        bob,
        shared -> {
          assertThat(shared.local).isNull();
          shared.local = "Bob's";
        });
    root.on(alice, shared -> assertThat(shared.local).isEqualTo("mine"));
    root.on(bob, shared -> assertThat(shared.local).isEqualTo("Bob's"));
  }

  static class Base {
    private int secret = 1;
    protected String name = "base";

    int secret() {
      return secret;
    }
  }

  static class Derived extends Base {
    String name = "derived";
    final Inner inner = new Inner();

    class Inner {
      String names() {
        return ((Base) Derived.this).name + " " + name + " " + secret();
      }
    }
  }

  @Test
  void inheritedHiddenAndOuterFieldsAreKeptApart() {
    Root<Derived> root = share(Derived::new);
    root.locked(bob, shared -> ((Base) shared).name = "changed");
    root.locked(alice, shared -> assertThat(shared.inner.names()).isEqualTo("changed derived 1"));
  }

  record Fare(String route, long pence, Colour colour) {}

  @Test
  void recordsKeepTheirGeneratedMethods() {
    share(() -> new Fare("York", 1250, Colour.GREEN))
        .on(
            bob,
            fare -> {
              Fare plain = new Fare("York", 1250, Colour.GREEN);
              assertThat(fare).isEqualTo(plain).hasSameHashCodeAs(plain).hasToString("" + plain);
              assertThat(plain).isEqualTo(fare);
            });
  }

  static Object[] values() {
    ZonedDateTime twice = ZonedDateTime.of(2026, 10, 25, 1, 30, 0, 0, ZoneId.of("Europe/London"));
    return new Object[] {
      new BigDecimal("1.500E+3"),
      BigInteger.TEN.pow(40).negate(),
      Currency.getInstance("GBP"),
      DayOfWeek.MONDAY,
      Duration.ofNanos(-1),
      Instant.MAX,
      LocalDate.MIN,
      LocalDateTime.MAX,
      LocalTime.NOON,
      Locale.ROOT,
      Locale.CANADA_FRENCH,
      MonthDay.of(2, 29),
      OffsetDateTime.MIN,
      OffsetTime.MAX,
      Optional.empty(),
      Optional.of(new Fare("Hull", 1, Colour.RED)),
      Period.of(1, -2, 3),
      URI.create("rail:york?class=1"),
      new UUID(-1, 2),
      Year.of(-5),
      YearMonth.of(12345, 6),
      twice.withEarlierOffsetAtOverlap(),
      twice.withLaterOffsetAtOverlap(),
      twice.getZone(),
      ZoneOffset.ofHours(-3)
    };
  }

  @Test
  void theJdksImmutableValuesArriveEqual() {
    share(FieldsIT::values).on(bob, shared -> assertThat(shared.clone()).isEqualTo(values()));
  }

  @Test
  void cyclesAndAliasesKeepTheirIdentity() {
    Root<Box[]> root =
        share(
            () -> {
              Box first = new Box();
              first.value = new Box(first);
              return new Box[] {first, (Box) first.value, first};
            });
    root.on(
        bob,
        boxes -> {
          assertThat(boxes[0]).isSameAs(boxes[2]).isSameAs(boxes[1].value);
          assertThat(boxes[1]).isSameAs(boxes[0].value).isNotSameAs(boxes[0]);
        });
  }

  @Test
  void anObjectIsStillItselfAfterItIsShared() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          Box child = new Box("before");
          box.value = child;
          child.value = "after";
          assertThat(box.value).isSameAs(child);
        });
    root.locked(bob, box -> assertThat(((Box) box.value).value).isEqualTo("after"));
  }

  static class Eager {
    final int late;

    Eager(Box registry) {
      registry.value = this;
      late = registry.count + 42;
    }
  }

  @Test
  void aConstructorMayShareItsObjectBeforeItSetsAFinalField() {
    Root<Box> root = share(Box::new);
    root.locked(alice, Eager::new);
    root.locked(bob, box -> assertThat(((Eager) box.value).late).isEqualTo(42));
  }

  static Box chain(int length) {
    Box head = null;
    for (int i = 0; i < length; i++) {
      head = new Box(head);
      head.count = i;
    }
    return head;
  }

  @Test
  void aChain100000DeepIsSharedAndLoadsLazily() {
    Root<Box> root = share(() -> chain(100_000));
    String name = root.name();
    bob.run(
        heap -> {
          long before = heap.statistics().bytesReceived();
          Box head = heap.root(name, Box::new);
          assertThat(((Box) ((Box) head.value).value).count).isEqualTo(99_997);
          assertThat(heap.statistics().bytesReceived() - before).isLessThan(10_000);
        });
    root.on(
        alice,
        head -> {
          int length = 0;
          for (Box each = head; each != null; each = (Box) each.value) {
            length++;
          }
          assertThat(length).isEqualTo(100_000);
        });
  }

  @Test
  void codeOutsideThePackagesThatNamesAWovenClassWorksToo() {
    Root<Box> root = share(Box::new);
    root.on(bob, Neighbour::increment);
    root.on(alice, Neighbour::increment);
    root.on(bob, box -> assertThat(box.count()).isEqualTo(2));
  }
}
