package io.oneheap.node;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.object.Slots;
import org.jspecify.annotations.Nullable;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.LL_Result;

/** A read with no lock races the core, which opens and closes a handle. */
public final class HandleStress {
  private static final Handle ANY = Handle.create(1, 0);

  private HandleStress() {}

  private static String show(@Nullable SlotSource source) {
    return source == null ? "none" : source.field(ANY, 0) + "+" + source.field(ANY, 1);
  }

  /** A field's read uses the source, and other reads use the version. */
  @JCStressTest
  @Outcome(
      id = {"none, none", "1+2, 1+2"},
      expect = ACCEPTABLE)
  @Outcome(id = "none, 1+2", expect = ACCEPTABLE, desc = "It opened between the reads.")
  @Outcome(expect = FORBIDDEN, desc = "A version is half built, or the source lags behind it.")
  @State
  public static class Open {
    private final Handle handle = Handle.create(1, 1);

    @Actor
    public void core() {
      handle.open(Slots.of(1, 2));
    }

    @Actor
    public void reader(LL_Result result) {
      Slots version = handle.clean();
      SlotSource values = handle.cleanSource();
      result.r1 = version == null ? "none" : version.get(0) + "+" + version.get(1);
      result.r2 = show(values);
    }
  }

  /** A batch closes all that it outdates before any of its versions opens. */
  @JCStressTest
  @Outcome(
      id = {"none, 0+0", "none, none", "1+2, none"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The reader saw part of the batch.")
  @State
  public static class CloseThenOpen {
    private final Handle outdated = Handle.create(1, 1);
    private final Handle fetched = Handle.create(2, 1);
    private final Slots version = Slots.of(1, 2);

    public CloseThenOpen() {
      outdated.open(Slots.of(0, 0));
    }

    @Actor
    public void core() {
      outdated.close();
      fetched.open(version);
    }

    @Actor
    public void reader(LL_Result result) {
      outdated.cleanSource(); // The compiler must not reuse this load.
      SlotSource first = fetched.cleanSource();
      SlotSource second = outdated.cleanSource();
      result.r1 = show(first);
      result.r2 = show(second);
    }
  }
}
