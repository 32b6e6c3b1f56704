package io.oneheap.systemtests.delegation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each fault strikes while the holder is inside the body of another node's call. */
class DelegationFaultsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static TestNode holder;
  private static TestNode caller;

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
    caller.run(heap -> Kiosk.of(heap, "first").sell());
  }

  /** Calls while holding another lock, and returns once the body has written and is held up. */
  private static Pending<Long> startCall(TestNode on, String name) {
    return startCall(on, name, false);
  }

  /** With {@code prints}, the result is a new object, which the caller has to fetch. */
  private static Pending<Long> startCall(TestNode on, String name, boolean prints) {
    Kiosk.keepOn(on, name);
    long slowNode = on.process().pid();
    Pending<Long> call =
        caller.submit(
            heap -> {
              Kiosk kiosk = Kiosk.of(heap, name);
              synchronized (kiosk.blank) {
                return prints
                    ? kiosk.printSlowly(name, slowNode).text.length()
                    : kiosk.sellSlowly(name, slowNode);
              }
            });
    assertThat(
            Await.within(Duration.ofMinutes(1), () -> on.call(heap -> Kiosk.PAUSED.contains(name))))
        .isTrue();
    return call;
  }

  private static void resume(String name) {
    holder.run(heap -> Kiosk.RESUMED.add(name));
  }

  private static long sales(TestNode node, String name) {
    return node.call(heap -> Kiosk.of(heap, name).count());
  }

  @Test
  void theHolderIsKilled() {
    TestNode doomed = cluster.node();
    Pending<Long> call = startCall(doomed, "killed");
    doomed.process().kill();

    assertThat(call.get()).isEqualTo(1);
    assertThat(sales(caller, "killed")).isEqualTo(1);
  }

  @Test
  void theActiveIsKilled() {
    Pending<Long> call = startCall(holder, "failover");
    cluster.servers().active().kill();
    caller.run(heap -> Kiosk.of(heap, "after the failover").sell());
    resume("failover");
    long result = call.get();
    cluster.servers().startAll();
    cluster.servers().awaitServing();

    assertThat(result).isEqualTo(1);
    assertThat(sales(holder, "failover")).isEqualTo(1);
    assertThat(sales(caller, "failover")).isEqualTo(1);
  }

  @Test
  void aCallThatTookEffectIsNotSaidToBeDroppedByTheLockAroundIt() {
    Pending<Long> call = startCall(holder, "unread", true);
    caller.process().freeze();
    try {
      resume("unread");
      holder.run(
          heap -> {
            synchronized (Kiosk.of(heap, "unread").blank) {
              assertThat(Kiosk.of(heap, "unread").count()).isEqualTo(1); // The caller has expired.
            }
          });
    } finally {
      caller.process().thaw();
    }

    assertThatThrownBy(call::get)
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("took effect");
  }

  @Test
  void theCallerLosesItsLeaseAndItsCallWithIt() {
    Pending<Long> call = startCall(holder, "expired");
    caller.process().freeze();
    try {
      holder.run(
          heap -> {
            synchronized (Kiosk.of(heap, "expired").blank) {
              Kiosk.RESUMED.add("expired"); // The caller had this lock, so it has expired.
            }
          });
      assertThat(sales(holder, "expired")).isZero();
    } finally {
      caller.process().thaw();
    }

    assertThatThrownBy(call::get).isInstanceOf(LeaseExpiredException.class);
    assertThat(sales(caller, "expired")).isZero();
  }
}
