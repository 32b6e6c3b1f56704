package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.operator.Request;
import io.oneheap.stripe.memory.MemoryServer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class OrdersTest {
  private final TestStripe stripe = new TestStripe(3);
  private final TestNode node = stripe.node();
  private final MemoryServer mirror =
      stripe.servers.get((stripe.active().settings.self() + 1) % stripe.servers.size());

  @Test
  void anActiveThatCannotSaveGivesNoMark() {
    TestOperator operator = new TestOperator(stripe, stripe.active());
    stripe.holdDisks();
    operator.send(Request.mark().frame());
    assertThat(operator.answers).isEmpty();

    stripe.releaseDisks();
    assertThat(operator.result().readVar()).isEqualTo(stripe.status().log().savedPosition());
  }

  @Test
  void aHeldMirrorTakesItsSnapshotExactlyWhereItIsAsked() {
    TestOperator operator = new TestOperator(stripe, mirror);
    long held = operator.ask(Request.hold(0));
    node.save(edits().create(1));
    long wanted = stripe.status().log().savedPosition();
    node.save(edits().create(2));
    assertThat(mirror.core.status().log().savedPosition()).isEqualTo(held).isLessThan(wanted);

    assertThat(operator.firstPiece(wanted).part().position()).isEqualTo(wanted);
    assertThat(mirror.core.status().contents().objects()).isEqualTo(2);

    TestOperator late = new TestOperator(stripe, mirror);
    late.send(export(stripe.status().heap(), wanted));
    assertThat(late.refusal()).contains("gone past");
  }

  @Test
  void aHeldActiveShowsNothingUntilItIsReleased() {
    TestOperator operator = new TestOperator(stripe, stripe.active());
    long held = operator.ask(Request.hold(0));
    node.publish(edits().create(1));
    node.hearsNothing();

    assertThat(operator.ask(Request.release())).isEqualTo(held);
    node.hears("saved 1");
  }

  @Test
  void aHoldEndsWithItsConnectionOrByItselfAndThenCannotBeReleased() {
    TestOperator dying = new TestOperator(stripe, stripe.active());
    dying.ask(Request.hold(0));
    dying.pipe.close();
    node.save(edits().create(1));

    TestOperator frozen = new TestOperator(stripe, stripe.active());
    frozen.ask(Request.hold(0));
    node.publish(edits().create(2));
    stripe.pass(600);
    node.hears("saved 2");
    frozen.send(Request.release().frame());
    assertThat(frozen.refusal()).contains("went on");
  }

  @Test
  void anActiveThatMayHaveBeenDeposedConfirmsNoHold() {
    TestOperator operator = new TestOperator(stripe, stripe.active());
    operator.ask(Request.hold(0));
    stripe.holdDisks();
    operator.send(Request.release().frame());
    assertThat(operator.answers).isEmpty();
  }

  @Test
  void aSnapshotStaysOnDiskJustAsLongAsAnOperatorReadsIt() throws IOException {
    TestOperator slow = new TestOperator(stripe, mirror);
    slow.snapshot();
    node.save(edits().create(1));
    new TestOperator(stripe, mirror).snapshot();
    assertThat(snapshots()).isEqualTo(2);

    slow.pipe.close();
    stripe.settle();
    assertThat(snapshots()).isOne();
  }

  @Test
  void ordersThatAServerCannotCarryOutAreRefusedInWords() {
    TestOperator operator = new TestOperator(stripe, mirror);
    operator.send(export(7, 1));
    assertThat(operator.refusal()).contains("another heap");
    operator.send(Request.switchOver(-1).frame());
    assertThat(operator.refusal()).contains("no longer the active");
  }

  @Test
  void aGarbledOrderClosesOnlyItsConnection() {
    byte[][] orders = {
      export(7, 1), Request.switchOver(-1).frame(), Request.evict("a").frame(), {69}
    };
    for (byte[] order : orders) {
      TestOperator operator = new TestOperator(stripe, stripe.active());
      operator.send(new byte[] {order[0]});
      assertThat(operator.pipe.isClosed()).isTrue();
    }
    node.save(edits().create(1));
  }

  private long snapshots() throws IOException {
    return mirror.directory.list().keySet().stream().filter(n -> n.startsWith("snapshot")).count();
  }

  private static byte[] export(long heap, long position) {
    return Request.export(heap, position).frame();
  }
}
