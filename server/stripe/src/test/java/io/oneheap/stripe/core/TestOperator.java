package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.backup.Export.Piece;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import java.util.ArrayDeque;
import java.util.Queue;

/** An operator's connection to one server. */
final class TestOperator implements Connection.Listener {
  final Queue<Input> answers = new ArrayDeque<>();
  final Pipe pipe;

  private final TestStripe stripe;

  TestOperator(TestStripe stripe, MemoryServer server) {
    this.stripe = stripe;
    pipe = stripe.dial(server, this);
    send(Greeting.OPERATOR.frame());
  }

  void send(byte[] frame) {
    pipe.send(frame);
    stripe.settle();
  }

  <T> T ask(Request<T> request) {
    send(request.frame());
    return request.readResult(result());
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
    send(Request.export(stripe.status().heap(), position).frame());
    return Piece.read(result());
  }

  /** Returns the first piece of a snapshot of all that is saved now. */
  Piece snapshot() {
    return firstPiece(ask(Request.hold(stripe.status().log().savedPosition())));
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
