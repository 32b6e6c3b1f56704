package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.backup.Export.Piece;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OrdersTest {
  private final TestStripe stripe = new TestStripe(3);
  private final TestNode node = stripe.node();
  private final MemoryServer mirror =
      stripe.servers.get((stripe.active().settings.self() + 1) % stripe.servers.size());

  @Test
  void anActiveThatCannotSaveGivesNoMark() {
    Operator operator = new Operator(stripe.active());
    stripe.holdDisks();
    operator.send(Request.mark().frame());
    assertThat(operator.answers).isEmpty();

    stripe.releaseDisks();
    assertThat(operator.result().readVar()).isEqualTo(stripe.status().log().savedPosition());
  }

  @Test
  void aMirrorHandsOutNoSnapshotUntilItHasReachedThePosition() {
    Operator operator = new Operator(mirror);
    long ahead = stripe.status().log().savedPosition() + 10_000; // Beyond what renewals add.
    for (int polls = 0; polls < 10; polls++) {
      assertThat(operator.piece(ahead).part()).isNull();
    }

    node.save(edits().create(1, "x".repeat(10_000)));
    assertThat(operator.firstPiece(ahead).part().position()).isGreaterThanOrEqualTo(ahead);
  }

  @Test
  void aSnapshotStaysOnDiskJustAsLongAsAnOperatorReadsIt() throws IOException {
    Operator slow = new Operator(mirror);
    slow.firstPiece(stripe.status().log().savedPosition());
    node.save(edits().create(1));
    new Operator(mirror).firstPiece(stripe.status().log().savedPosition());
    assertThat(snapshots()).isEqualTo(2);

    slow.pipe.close();
    stripe.settle();
    assertThat(snapshots()).isOne();
  }

  @Test
  void ordersThatAServerCannotCarryOutAreRefusedInWords() {
    Operator operator = new Operator(mirror);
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
      Operator operator = new Operator(stripe.active());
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

  private final class Operator implements Connection.Listener {
    final Queue<Input> answers = new ArrayDeque<>();
    final Pipe pipe;

    Operator(MemoryServer server) {
      pipe = stripe.dial(server, this);
      send(Greeting.OPERATOR.frame());
    }

    void send(byte[] frame) {
      pipe.send(frame);
      stripe.settle();
    }

    Input result() {
      Input answer = answers.remove();
      assertThat(answer.readBoolean()).isTrue();
      return answer;
    }

    String refusal() {
      Input answer = answers.remove();
      assertThat(answer.readBoolean()).isFalse();
      return answer.readText();
    }

    Piece piece(long position) {
      stripe.pass(50);
      send(export(stripe.status().heap(), position));
      return Piece.read(result());
    }

    Piece firstPiece(long position) {
      for (int polls = 0; polls < 100; polls++) {
        Piece piece = piece(position);
        if (piece.part() != null) {
          return piece;
        }
      }
      throw new AssertionError("No snapshot came");
    }

    @Override
    public void opened(Connection connection) {}

    @Override
    public void received(Connection connection, byte[] frame) {
      answers.add(new Input(frame));
    }

    @Override
    public void closed(Connection connection) {}
  }
}
