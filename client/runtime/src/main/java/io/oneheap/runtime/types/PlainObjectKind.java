package io.oneheap.runtime.types;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.spi.Kind;
import org.jspecify.annotations.Nullable;

/** {@code new Object()}, which has only its identity and its lock. */
final class PlainObjectKind implements Kind {
  @Override
  public String name() {
    return Object.class.getName();
  }

  @Override
  public @Nullable Object[] contents(Object instance) {
    return new Object[0];
  }

  @Override
  public int identityHashIn(Slots version) {
    return version.get(0) instanceof Integer hash ? hash : 0;
  }

  @Override
  public Object newShell(Slots version) {
    return new Object();
  }
}
