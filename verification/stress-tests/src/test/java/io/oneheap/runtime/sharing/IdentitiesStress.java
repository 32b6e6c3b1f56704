package io.oneheap.runtime.sharing;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.Z_Result;

/** Lookups take no lock, and race the threads that add to the table. */
public final class IdentitiesStress {
  private static final Slots IMAGE = Slots.of();
  private static final VarHandle TABLE =
      Stage.staticField(Identities.class, "table", AtomicReferenceArray.class);
  private static final VarHandle USED_PLACES =
      Stage.staticField(Identities.class, "usedPlaces", int.class);

  private IdentitiesStress() {}

  /** Nothing sweeps here. Starting again from a tiny table also has it grow all the time. */
  private static void emptyTheTable() {
    synchronized (Identities.class) {
      TABLE.setVolatile(new AtomicReferenceArray<>(4));
      USED_PLACES.set(0);
    }
  }

  /** Two threads that read one array for the first time must get one instance. */
  @JCStressTest
  @Outcome(id = "true", expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "One shared object has two instances.")
  @State
  public static class OneInstance {
    private final Handle handle = Stage.handle();
    private Object first;
    private Object second;

    @Actor
    public void first() {
      first = Identities.attach(handle, new Object(), IMAGE);
    }

    @Actor
    public void second() {
      second = Identities.attach(handle, new Object(), IMAGE);
    }

    @Arbiter
    public void afterwards(Z_Result result) {
      result.r1 = first == second;
      emptyTheTable();
    }
  }

  /** An instance that is missed for a moment would be written to as if it were unshared. */
  @JCStressTest
  @Outcome(id = "true", expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "A shared instance was not found while the table grew.")
  @State
  public static class FoundWhileGrowing {
    private static volatile Object known;

    /** It is odd while the table is being emptied. */
    private static volatile int resets;

    private final Handle handle = Stage.handle();
    private final Handle other = Stage.handle();

    @Actor
    @SuppressWarnings("NonAtomicVolatileUpdate") // A test's JVM has one such actor.
    public void sharer() {
      Object instance = new Object();
      resets++;
      emptyTheTable();
      known = Identities.attach(handle, instance, IMAGE);
      resets++;
      Identities.attach(other, new Object(), IMAGE);
    }

    @Actor
    public void reader(Z_Result result) {
      int before = resets;
      Object instance = known;
      boolean found = instance == null || Identities.lookUp(instance) != null;
      result.r1 = found || before % 2 == 1 || resets != before;
    }
  }
}
