package io.oneheap.node;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.state.Handle;
import io.oneheap.node.state.WireLeaf;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.LL_Result;
import org.openjdk.jcstress.infra.results.L_Result;

/** Readers decode a leaf while the cache drops its values or its bytes. */
public final class WireLeafStress {
  private WireLeafStress() {}

  private static WireLeaf leaf() {
    Output out = new Output(16);
    Values.write(out, "a");
    Values.write(out, "b");
    return new WireLeaf(out.toInput(), 2, id -> Handle.create(id, 1));
  }

  private static String show(Object[] values) {
    return values.length == 0 ? "none" : values[0] + "" + values[1];
  }

  /** A field's read takes the values with no lock, if they are there. */
  @JCStressTest
  @Outcome(
      id = {"none", "ab"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The values are half decoded.")
  @State
  public static class Decode {
    private final WireLeaf leaf = leaf();

    @Actor
    public void decoder() {
      leaf.values();
    }

    @Actor
    public void reader(L_Result result) {
      result.r1 = show(leaf.valuesIfDecoded());
    }
  }

  /** If both the bytes and the values were dropped, the last read would throw. */
  @JCStressTest
  @Outcome(id = "ab, ab", expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN)
  @State
  public static class ShrinkAndSettle {
    private final WireLeaf leaf = leaf();

    @Actor
    public void settler() {
      leaf.settle();
    }

    @Actor
    public void shrinker(LL_Result result) {
      leaf.shrink();
      result.r1 = show(leaf.values());
    }

    @Arbiter
    public void afterwards(LL_Result result) {
      result.r2 = show(leaf.values());
    }
  }
}
