package io.oneheap.runtime.shipping;

import io.oneheap.HeapException;
import io.oneheap.node.state.Handle;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of a twin on an executor. Its first trap sticks, whatever the section catches. A cause
 * completes the sentence "The section stays in place, because it ...".
 */
final class Body implements ExecutorThread.Guarded {
  /** These two causes end in a name, from which the caller learns what to do next time. */
  static final String READS = "reads a final field that differs between nodes: ";

  static final String STORES = "stores an unshared ";

  private static final long LIMIT_MILLIS = 200;
  private static final int LOOPS_BETWEEN_CLOCK_READS = 1024;
  private static final int MAX_CAUSES = 16;

  /** Unwinds a section. */
  private static final class Trap extends Error {
    private static final long serialVersionUID = 1;

    Trap(String cause) {
      super(cause, null, false, false);
    }
  }

  final long caller;
  final Surroundings surroundings;
  final long startNanos = System.nanoTime();
  final ChangedCollections changed = new ChangedCollections();

  private final List<FinalField> constantsRead = new ArrayList<>(0);
  private List<Object> copiedInputs = List.of();
  private @Nullable String cause;
  private int loops;

  Body(long caller, Surroundings surroundings) {
    this.caller = caller;
    this.surroundings = surroundings;
  }

  /** Returns the body that this thread is running under guards, if any. */
  static @Nullable Body current() {
    return (Body) ExecutorThread.guarded();
  }

  /** Takes the parcel that has brought the inputs. */
  void begin(Parcel parcel) {
    copiedInputs = parcel.copiedObjects();
    parcel.copies().forEach(this::reaching);
  }

  /** Returns the error to throw. */
  Error trap(String why) {
    noteTrap(why);
    return new Trap(why);
  }

  void noteTrap(String why) {
    cause = cause == null ? why : cause;
  }

  @Nullable String cause() {
    return cause;
  }

  List<FinalField> constantsRead() {
    return constantsRead;
  }

  /** Tells whether the caller might not meet the same exception in place. */
  static boolean mayBeOwnTrouble(Throwable thrown) {
    Throwable each = thrown;
    for (int depth = 0; each != null && depth < MAX_CAUSES; depth++, each = each.getCause()) {
      if (each instanceof Error
          || each instanceof HeapException
          || each instanceof NullPointerException // Its message would not name the variable.
          || each instanceof IllegalMonitorStateException) {
        return true;
      }
    }
    return false;
  }

  void read(FinalField constant) {
    if (constantsRead.contains(constant)) {
      return;
    }
    using(constant.declarer());
    Long hash = constant.hash();
    if (hash == null) {
      throw trap("uses " + constant.name + ", which holds an unshared object that can change");
    } else if (!surroundings.constants().contains(hash)) {
      throw trap(READS + constant.name);
    }
    constantsRead.add(constant);
    constant.objects().forEach(this::reaching);
    for (Object input : copiedInputs) {
      if (constant.objects().stream().anyMatch(part -> part.getClass() == input.getClass())) {
        throw trap("is given what may be " + constant.name);
      }
    }
  }

  /** An initialiser might need the executor's own lock, so a section does not start one. */
  void using(Class<?> type) {
    requireGuarded(type);
    if (!type.isEnum() && !JdkInternals.isInitialised(type)) {
      throw trap("needs " + type.getName() + ", which the holder has not initialised");
    }
  }

  @Override
  public void reaching(Object instance) {
    requireGuarded(instance.getClass());
  }

  private void requireGuarded(Class<?> type) {
    if (UnguardedCode.isIn(type)) {
      throw trap("uses a " + type.getName() + ", which has native methods or a library's");
    }
  }

  @Override
  public void sharing(Object instance) {
    for (Object input : copiedInputs) {
      if (input == instance) {
        throw trap(STORES + instance.getClass().getName());
      }
    }
    for (FinalField constant : constantsRead) {
      if (constant.reaches(instance)) {
        throw trap("stores " + constant.name + ", of which each node has its own");
      }
    }
  }

  @Override
  public void changed(Handle collection, boolean resized) {
    changed.add(collection, resized);
  }

  void looped() {
    if (++loops % LOOPS_BETWEEN_CLOCK_READS == 0) {
      elapsedNanos();
    }
  }

  /** Traps if the section has run for so long that it may be waiting for something. */
  long elapsedNanos() {
    long elapsed = System.nanoTime() - startNanos;
    if (elapsed > TimeUnit.MILLISECONDS.toNanos(LIMIT_MILLIS)) {
      throw trap("runs for more than " + LIMIT_MILLIS + " ms");
    }
    return elapsed;
  }
}
