package io.oneheap.simulator.workload;

import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.KnownBatch;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The objects that delegated calls work on, and the check that each call takes effect once. Each
 * time that a body runs, it stores a new marker in a <i>till</i> and notes the one that it found.
 * So a till's marker names the whole chain of bodies that took effect. {@link TillCustomer}s make
 * the calls, and {@link Cashier}s serve them.
 */
public final class Tills {
  /** They are buckets, which need no creation. They go round the stripes in turn. */
  public static final List<Long> TILLS = List.of(bucket(1), bucket(2));

  /** A customer may write its call's number in one of these first, and keep the lock. */
  static final List<Long> PURSES = List.of(bucket(3), bucket(4), bucket(5));

  private static final int MAX_CALLS = 500;

  /** One call, however often its body runs. */
  static final class Call {
    final int number;
    final long till;

    /** 0 for none. */
    final long purse;

    boolean failed;
    @Nullable Body effect;

    Call(int number, long till, long purse) {
      this.number = number;
      this.till = till;
      this.purse = purse;
    }

    @Override
    public String toString() {
      return "call " + number;
    }
  }

  /** One time that a call's body ran. A till starts with one that has no parent. */
  static final class Body {
    final Call call;
    final KnownBatch batch;
    final @Nullable Body parent;
    final int count;
    @Nullable Object purseHeld;
    @Nullable Body next;

    Body(Call call, KnownBatch batch, @Nullable Body parent) {
      this.call = call;
      this.batch = batch;
      this.parent = parent;
      this.count = parent == null ? 0 : parent.count + 1;
    }

    @Override
    public String toString() {
      return batch + " of " + call;
    }
  }

  private final SimulatedCluster cluster;
  private final Garden garden;
  private final List<Call> calls = new ArrayList<>();
  private final Map<String, Body> bodies = new HashMap<>();
  private final Map<Long, Body> origins = new HashMap<>();
  private final List<TillCustomer> customers = new ArrayList<>();
  private long rushEndNanos;
  private boolean open;

  public Tills(SimulatedCluster cluster, Garden garden) {
    this.garden = garden;
    this.cluster = cluster;
  }

  private static long bucket(long index) {
    return Ids.bucket((100 + index) << 40 | (index - 1));
  }

  public void open() {
    open = true;
    for (long till : TILLS) {
      origins.put(till, new Body(new Call(-1, till, 0), cluster.history.origin, null));
    }
  }

  boolean isOpen() {
    return open;
  }

  public void staff(SimulatedNode node, Transfers transfers) {
    World world = cluster.world;
    for (long count = open ? world.between(1, 2) : 0; count > 0; count--) {
      new Cashier(cluster, node, this, transfers, garden).start();
    }
    for (long count = open ? world.between(1, 3) : 0; count > 0; count--) {
      customers.add(new TillCustomer(cluster, node, this));
    }
  }

  public void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, cluster.world.nowNanos() + nanos);
    customers.forEach(TillCustomer::rouse);
  }

  /** The budget grows with time, so that late faults also meet calls. */
  boolean isRush() {
    long nowNanos = cluster.world.nowNanos();
    return nowNanos < rushEndNanos && calls.size() < MAX_CALLS * nowNanos / (5 * World.SECOND);
  }

  Call newCall(long till, long purse) {
    calls.add(new Call(calls.size(), till, purse));
    return calls.get(calls.size() - 1);
  }

  Call call(int number) {
    return calls.get(number);
  }

  /** Starts a body that has read this version of its till. */
  Body newBody(Call call, Slots till) {
    Body body = new Body(call, cluster.history.newBatch(call.till), lastIn(call.till, till));
    bodies.put(body.batch.marker, body);
    return body;
  }

  Body lastIn(long till, Slots version) {
    return version.length() == 0 ? Objects.requireNonNull(origins.get(till)) : body(version.get(0));
  }

  Body body(@Nullable Object marker) {
    return Objects.requireNonNull(bodies.get(String.valueOf(marker)));
  }

  /** A thread was told that the body took effect, or was shown so. Then all before it did too. */
  void tookEffect(Body last, Object witness) {
    for (Body body = last; body.parent != null && body.parent.next != body; body = body.parent) {
      Call call = body.call;
      Promise.CALLED_ONCE.check(call.effect == null, "%s and %s took effect", call.effect, body);
      Promise.CALLED_ONCE.check(!call.failed, "%s threw, yet took effect", call);
      Promise.ONE_WRITER.check(
          body.parent.next == null,
          "%s and %s both replace %s",
          body.parent.next,
          body,
          body.parent);
      call.effect = body;
      body.parent.next = body;
    }
    // A run stores only its last marker, but each of its answers holds one too.
    cluster.history.saved(last.batch, witness.toString());
  }

  void failed(Call call) {
    Promise.CALLED_ONCE.check(call.effect == null, "%s threw, yet took effect", call);
    call.failed = true;
  }

  /** With the faults healed, every customer is served, and no till has lost or gained a body. */
  public void audit() {
    if (!open) {
      return;
    }
    open = false;
    customers.removeIf(customer -> !customer.node.isAlive());
    customers.forEach(TillCustomer::rouse);
    customers.forEach(customer -> cluster.await("a customer", customer::isIdle));
    customers.forEach(TillCustomer::makeLastCalls);
    customers.forEach(customer -> cluster.await("a last call", customer::isIdle));
  }
}
