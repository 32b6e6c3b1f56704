package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.stripe.memory.Pipe;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ConnectionsTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode bystander = stripe.node();
  private final TestNode node = stripe.node();

  static Stream<Named<Consumer<ToStripe>>> breaches() {
    Input one = edits().create(1).build();
    return Stream.of(
        Named.of("a gap in numbers", s -> s.batch(2, 0, Premises.NONE, one)),
        Named.of("confirming the batch itself", s -> s.batch(1, 1, Premises.NONE, one)),
        Named.of("depending on a later batch", s -> s.batch(1, 0, TestNode.after(2), one)),
        Named.of(
            "an object twice",
            s -> s.batch(1, 0, Premises.NONE, edits().create(1).create(1).build())),
        Named.of(
            "changes cut short", s -> s.batch(1, 0, Premises.NONE, new Input(one.array(), 0, 4))),
        Named.of("a return behind no batch", s -> s.giveBack(id(1), 0, NONE, 1, 0, Exposures.NONE)),
        Named.of("a request for no mode", s -> s.acquire(id(1), NONE, List.of())),
        Named.of("a late claim", s -> s.claim(id(1), READ, 5)),
        Named.of("a second end of check-in", ToStripe::checkedIn),
        Named.of("a second check-in", s -> s.checkIn(new CheckIn(1, 9, true, 1, 0, 0, 0, "n"))));
  }

  @ParameterizedTest
  @MethodSource("breaches")
  void aBreachClosesOnlyItsOwnConnectionAndChangesNothing(Consumer<ToStripe> breach) {
    node.say(breach);
    assertThat(node.pipe.isClosed()).isTrue();
    assertThat(stripe.status().contents().objects()).isZero();

    bystander.save(edits().create(1));
    node.checkIn(s -> {});
    node.hears("welcome 0");
  }

  @Test
  void theActiveStaysThoughItsLastNodeLeavesItBeforeTheMirrors() {
    TestStripe three = new TestStripe(3);
    long view = three.status().view();
    TestNode leaver = three.stranger();
    three.servers.stream()
        .filter(server -> !server.equals(three.active()))
        .forEach(leaver::connect);
    leaver.checkIn(s -> {});

    leaver.say(ToStripe::leave);
    three.pass(3_000);

    assertThat(three.status().view()).isEqualTo(view);
  }

  @Test
  void aNodeThatHasNotCheckedInMayOnlyPing() {
    node.connect(stripe.active());
    assertThat(node.roles).last().matches(Role::active);
    node.roles.clear();
    node.say(ToStripe::ping);
    node.hears("pong");
    assertThat(node.roles).isEmpty();

    node.fetch(id(1), NO_COPY);
    assertThat(node.pipe.isClosed()).isTrue();
  }

  @Test
  void randomFramesInEveryPhaseHarmNobodyElse() {
    Random random = new Random(1);
    for (int round = 0; round < 6_000; round++) {
      TestNode fuzzer = stripe.stranger();
      switch (round % 3) {
        case 0 -> fuzzer.connect(stripe.active());
        case 1 -> fuzzer.beginCheckIn();
        default -> fuzzer.checkIn(s -> {});
      }
      byte[] frame = new byte[1 + random.nextInt(24)];
      for (int i = 0; i < frame.length; i++) {
        frame[i] = (byte) random.nextInt(random.nextInt(8) == 0 ? 256 : i == 0 ? 13 : 4);
      }
      fuzzer.pipe.send(frame);
      fuzzer.hangUp();
    }
    bystander.save(edits().create(1, "fine"));
  }

  @Test
  void aCallerOfAnotherVersionIsToldWhy() {
    byte[] greeting = Greeting.NODE.frame();
    greeting[Long.BYTES]++;
    node.pipe = stripe.dial(stripe.active(), node);
    node.pipe.send(greeting);
    stripe.settle();

    assertThat(node.heard())
        .singleElement()
        .asString()
        .contains("rejected", "wire version " + (Greeting.WIRE_VERSION + 1));
    assertThat(node.pipe.isClosed()).isTrue();
  }

  @Test
  void connectionsThatNeverGreetOrFallSilentAreClosed() {
    Pipe mute = stripe.dial(stripe.active(), node);
    node.connect(stripe.active());
    stripe.pass(ServerCore.SILENCE_LIMIT_NANOS / 1_000_000 + 20);

    assertThat(mute.isClosed()).isTrue();
    assertThat(node.pipe.isClosed()).isTrue();
    assertThat(bystander.pipe.isClosed()).isFalse();
  }

  @Test
  void theStatusCountsWorkAndSurvivesTheWire() throws RefusedException {
    node.take(1, WRITE);
    node.save(edits().create(1));
    bystander.acquire(1, WRITE);

    ServerStatus status = stripe.status();
    assertThat(status.contents()).extracting("nodes", "objects").containsExactly(2L, 1L);
    assertThat(status.counters()).extracting("batches", "grants", "recalls").containsOnly(1L);
    assertThat(status.counters().nodeBytesSent()).isPositive();
    assertThat(Request.status().readResult(Reply.open(new Input(Reply.of(status::write)))))
        .isEqualTo(status);
  }
}
