package io.oneheap.systemtests.objects;

import io.oneheap.Heap;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What first-release-kinds.backup holds. Its {@code main} stored it, on release 54028c1. */
class FirstRelease implements Serializable {
  private static final long serialVersionUID = 1;

  enum Zone {
    STALLS
  }

  record Key(Zone zone, int seat) {}

  static final class Singleton implements Serializable {
    private static final long serialVersionUID = 1;
    static final Singleton INSTANCE = new Singleton();

    private Object readResolve() {
      return INSTANCE;
    }
  }

  /** That release did not save it. */
  transient String byHand = "unsaved";

  final Object singleton = Singleton.INSTANCE;
  final Map<Object, Integer> concurrent =
      new ConcurrentHashMap<>(
          Map.of(
              Zone.STALLS,
              1,
              new Key(Zone.STALLS, 2),
              2,
              DayOfWeek.MONDAY,
              3,
              URI.create("a/b"),
              4));
  final Map<Object, Integer> hashed = new HashMap<>(concurrent);
  final List<Object> values =
      List.of(
          new BigDecimal("1.5E+9"),
          Instant.EPOCH.atZone(ZoneId.of("Europe/London")),
          Instant.EPOCH.atZone(ZoneOffset.UTC));

  private void writeObject(ObjectOutputStream out) throws IOException {
    out.writeUTF(byHand);
  }

  public static void main(String[] args) {
    Heap.connect().root("first", FirstRelease::new);
  }
}
