package io.oneheap.runtime.shipping;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.LambdaKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a twin on an executor, with the guard that even a delegated call has: it uses only
 * classes that are ready. Its first trap sticks, whatever the code catches. A cause completes the
 * sentence "The section stays in place, because it ...".
 */
sealed class ServedBody implements ExecutorThread.Guarded permits Body {
  /** Unwinds a section. */
  private static final class Trap extends Error {
    private static final long serialVersionUID = 1;

    Trap(String cause) {
      super(cause, null, false, false);
    }
  }

  final ChangedCollections changed = new ChangedCollections();
  final List<FinalField> constantsRead = new ArrayList<>(0);
  final Handle lock;
  private @Nullable String cause;
  private boolean isHoldersFault;

  ServedBody(Handle lock) {
    this.lock = lock;
  }

  /** Returns the body of the call that this thread is serving, if any. */
  static @Nullable ServedBody ofAnyCall() {
    return (ServedBody) ExecutorThread.guarded();
  }

  @Override
  public final Error trap(String why) {
    noteTrap(why);
    return new Trap(why);
  }

  /** Traps for something that this node lacks, and its caller's has. */
  final Error trapForLack(String why) {
    isHoldersFault |= cause == null;
    return trap(why);
  }

  final boolean isHoldersFault() {
    return isHoldersFault;
  }

  final void noteTrap(String why) {
    cause = cause == null ? why : cause;
  }

  final @Nullable String cause() {
    return cause;
  }

  @Override
  public void using(Class<?> type) {
    // An error that is thrown through an initialiser breaks its class for good.
    if (!Initialisers.isReady(type) && !Initialisers.isOneRunning()) {
      throw trapForLack("needs " + type.getName() + ", which the holder has not initialised");
    }
  }

  void read(FinalField constant) {
    if (!constantsRead.contains(constant)) {
      using(constant.declarer());
      constant.lambdas().forEach(ServedBody::makeAgain);
      constantsRead.add(constant);
    }
  }

  @Override
  public final void reaching(Object instance) {
    using(instance.getClass());
    if (instance.getClass().isHidden()) {
      makeAgain(instance);
    }
  }

  /** Calling a method reference may initialise its class, and only making one has that guard. */
  private static void makeAgain(Object lambda) {
    if (Kinds.of(lambda.getClass()) instanceof LambdaKind kind) {
      kind.make(kind.parts(lambda));
    }
  }

  @Override
  public void sharing(Object instance) {}

  @Override
  public final void changed(Handle collection, boolean resized) {
    changed.add(collection, resized);
  }

  @Override
  public final boolean hasChanged(Handle collection) {
    return changed.has(collection);
  }
}
