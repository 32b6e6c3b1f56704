package io.oneheap.runtime.atomics;

import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The classes of {@code java.util.concurrent.atomic} that can be shared. Not for programs. */
public final class AtomicCatalog implements Catalog {
  private static final List<AtomicKind<?>> KINDS =
      List.of(
          new ScalarKind<>(
              AtomicInteger.class,
              AtomicInteger::get,
              value -> new AtomicInteger(value instanceof Integer number ? number : 0)),
          new ScalarKind<>(
              AtomicLong.class,
              AtomicLong::get,
              value -> new AtomicLong(value instanceof Long number ? number : 0)),
          new ScalarKind<>(
              AtomicBoolean.class,
              AtomicBoolean::get,
              value -> new AtomicBoolean(value instanceof Boolean flag && flag)),
          new ScalarKind<>(AtomicReference.class, AtomicReference::get, AtomicReference::new),
          new AdderKind());

  static AtomicKind<?> kindOfInstance(Object atomic) {
    for (AtomicKind<?> kind : KINDS) {
      if (kind.type == atomic.getClass()) {
        return kind;
      }
    }
    throw new IllegalArgumentException(atomic.getClass() + " is not an atomic that can be shared");
  }

  @Override
  public @Nullable Kind kindOf(Class<?> type) {
    return KINDS.stream().filter(kind -> kind.type == type).findAny().orElse(null);
  }

  @Override
  public @Nullable String remedyFor(Class<?> type) {
    return type.getPackageName().equals(AtomicLong.class.getPackageName())
        ? "Of the atomic classes, OneHeap shares AtomicInteger, AtomicLong, AtomicBoolean,"
            + " AtomicReference and LongAdder. Use one of those, an array of them, or a plain"
            + " field under synchronized."
        : null;
  }
}
