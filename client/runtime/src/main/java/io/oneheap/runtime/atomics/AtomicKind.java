package io.oneheap.runtime.atomics;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How one of the JDK's atomic classes is shared. Its first slot is the value. */
abstract class AtomicKind<T> implements Kind {
  /** In format 4, this slot's upper half is the identity hash. An adder counts in the lower. */
  static final int HASH = 1;

  /** A call that takes no lock but the one named. */
  record Step(Handle lock, Supplier<@Nullable Object> call) {}

  final Class<T> type;
  private final Function<T, @Nullable Object> getter;
  private final Function<@Nullable Object, T> maker;

  /** The {@code maker} gives an unshared instance with a value or, for null, with the default. */
  AtomicKind(
      Class<T> type, Function<T, @Nullable Object> getter, Function<@Nullable Object, T> maker) {
    this.type = type;
    this.getter = getter;
    this.maker = maker;
  }

  /** Does what a method of the JDK's class does. Arguments and the result are boxed. */
  abstract @Nullable Object call(
      Handle handle, String method, @Nullable Object first, @Nullable Object second);

  /** Prepares a {@link #call} of a method that adds or sets. */
  Step addition(Handle handle, String method, @Nullable Object amount) {
    return new Step(Shared.node().guardOf(handle), () -> call(handle, method, amount, null));
  }

  /** Tells whether a method never writes. */
  abstract boolean onlyReads(String method);

  /** Returns an unshared instance with a shared one's value. */
  final T copyOf(Object shared) {
    return maker.apply(getter.apply(type.cast(shared)));
  }

  @Override
  public final String name() {
    return type.getName();
  }

  @Override
  public final @Nullable Object[] contents(Object instance) {
    AtomicHooks.start(type);
    return AtomicHooks.bypass(() -> new @Nullable Object[] {getter.apply(type.cast(instance))});
  }

  @Override
  public final boolean keepsContentsInFields() {
    return true;
  }

  @Override
  public final String step(int index) {
    return ".get()";
  }

  @Override
  public final int identityHashIn(Slots version) {
    return version.get(HASH) instanceof Long bits ? (int) (bits >>> Integer.SIZE) : 0;
  }

  /** Clears a real reference, which would keep the first graph alive past its eviction. */
  @Override
  public final void shared(Object instance, Handle handle, @Nullable Object[] values) {
    if (instance instanceof AtomicReference<?> reference) {
      AtomicHooks.bypass(
          () -> {
            reference.set(null);
            return reference;
          });
    }
  }

  @Override
  public final Object newShell(Slots version) {
    AtomicHooks.start(type);
    return maker.apply(null);
  }

  final UnsupportedOperationException unknown(String method) {
    return new UnsupportedOperationException(
        "OneHeap does not know %s.%s of Java %s, so a shared one cannot run it. Use another method."
            .formatted(name(), method, Runtime.version()));
  }
}
