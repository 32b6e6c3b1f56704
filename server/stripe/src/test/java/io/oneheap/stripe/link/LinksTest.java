package io.oneheap.stripe.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Participant;
import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.message.ToPeerCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import io.oneheap.stripe.settings.KnownStripes;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each end of a link between stripes, with the test in place of the other. */
class LinksTest {
  private static final Topology TOPOLOGY = Topology.parse("a:1/a:2,b:3,c:4");
  private static final long OWN = StripeId.of(7, 0, 2);
  private static final long OTHER = StripeId.of(7, 1, 2);

  /** By the port that was dialled. */
  private final Map<Integer, Wire> wires = new HashMap<>();

  private final List<Integer> reached = new ArrayList<>();
  private final List<Integer> heardFrom = new ArrayList<>();
  private final KnownStripes known = known();
  private final OtherStripes others =
      new OtherStripes(
          known,
          1,
          (address, listener) -> {
            wires.put(address.port(), new Wire(listener));
            return wires.get(address.port());
          });
  private final AcceptedLinks accepted =
      new AcceptedLinks(known, caller -> new Hello(OWN, 1, true, 0), caller -> {}, this::receiver);

  LinksTest() {
    others.whenReached(reached::add);
    others.tick(1);
    wires.values().forEach(wire -> wire.listener.opened(wire));
  }

  @Test
  void messagesGoToTheActiveOfTheHighestViewOfTheSameHeap() {
    assertThat(takers()).isEmpty();
    wires.get(2).answer(OTHER, 5, true);
    assertThat(takers()).containsExactly(2);
    wires.get(3).answer(OTHER, 6, true);
    wires.get(2).answer(OTHER, 5, true);
    wires.get(4).answer(StripeId.of(8, 1, 2), 7, true);
    assertThat(takers()).containsExactly(3);

    wires.get(3).answer(OTHER, 6, false);
    wires.get(2).answer(OTHER, 5, true);
    assertThat(takers()).isEmpty();
    assertThat(reached).containsExactly(1, 1);
  }

  @Test
  void aStripeWhoseViewHasFallenIsReachedInTheEnd() {
    wires.get(2).answer(OTHER, 7, true);
    wires.get(2).listener.closed(wires.get(2));

    for (int second = 0; second < 60; second++) {
      others.tick(1_000_000_000);
      wires.get(3).answer(OTHER, 6, true);
    }

    assertThat(others.reaches(1)).isTrue();
  }

  @Test
  void aLinkThatIsNotReadIsDroppedAndDialledAgain() {
    Wire stuck = wires.get(2);
    stuck.answer(OTHER, 5, true);
    stuck.queuedBytes = 2 << 20;
    assertThat(others.hasRoom(1)).isFalse();
    assertThat(takers()).containsExactly(2);

    stuck.queuedBytes = 20 << 20;
    assertThat(takers()).isEmpty();
    assertThat(stuck.closed).isTrue();
    others.tick(100_000_000);
    assertThat(wires.get(2)).isNotSameAs(stuck);
  }

  @Test
  void onlyAStripesNewestLinkIsHeard() {
    Connection first = caller(new Hello(OTHER, 5, true, 1));
    assertThat(isHeard(first)).isTrue();
    Connection second = caller(new Hello(OTHER, 5, true, 2));
    assertThat(List.of(isHeard(second), isHeard(first))).containsExactly(true, false);
    Connection successor = caller(new Hello(OTHER, 6, true, 1));
    assertThat(List.of(isHeard(successor), isHeard(second))).containsExactly(true, false);

    assertThat(isHeard(caller(new Hello(StripeId.of(8, 1, 2), 9, true, 1)))).isFalse();
    assertThat(isHeard(caller(new Hello(OWN, 9, true, 1)))).isFalse();
    assertThat(heardFrom).containsOnly(1);
  }

  @Test
  void aLowerViewIsHeardOnlyOnANewLinkAndOnceTheHigherHasLongBeenSilent() {
    Hello higher = new Hello(OTHER, 7, true, 1);
    Connection live = caller(higher);
    Wire late = (Wire) caller(new Hello(OTHER, 6, true, 1));
    assertThat(isHeard(live)).isTrue();
    for (int second = 0; second < 60; second++) {
      accepted.tick(1_000_000_000);
      accepted.received(live, ToPeerCodec.frame(higher));
    }
    assertThat(isHeard(caller(new Hello(OTHER, 6, true, 2)))).isFalse();

    accepted.tick(OtherStripes.GONE_AFTER_NANOS);
    assertThat(late.closed).isTrue();
    assertThat(isHeard(late)).isFalse();
    assertThat(isHeard(caller(new Hello(OTHER, 6, true, 3)))).isTrue();
  }

  private static KnownStripes known() {
    KnownStripes known = new KnownStripes();
    known.identify(OWN, TOPOLOGY);
    return known;
  }

  /** Sends a message, and returns the ports that it went to. */
  private List<Integer> takers() {
    wires.values().forEach(wire -> wire.sent.clear());
    others.send(1, LinksTest::say);
    others.flush();
    return wires.keySet().stream().filter(port -> !wires.get(port).sent.isEmpty()).toList();
  }

  private Connection caller(Hello hello) {
    Wire wire = new Wire(null);
    accepted.received(wire, ToPeerCodec.frame(hello));
    return wire;
  }

  private boolean isHeard(Connection connection) {
    Wire frames = new Wire(null);
    ToPeerCodec out = new ToPeerCodec(frames);
    say(out);
    out.flush();
    int before = heardFrom.size();
    accepted.received(connection, frames.sent.get(0));
    return heardFrom.size() > before;
  }

  private static void say(ToPeer peer) {
    peer.voted(new Participant(0, 1, 1), 1);
  }

  private ToPeer receiver(int stripe) {
    return (ToPeer)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ToPeer.class},
            (proxy, method, arguments) -> heardFrom.add(stripe));
  }

  private static final class Wire implements Connection {
    final Listener listener;
    final List<byte[]> sent = new ArrayList<>();
    long queuedBytes;
    boolean closed;

    Wire(Listener listener) {
      this.listener = listener;
    }

    void answer(long stripeId, long view, boolean active) {
      listener.received(this, ToPeerCodec.frame(new Hello(stripeId, view, active, 0)));
    }

    @Override
    public void send(byte[] frame) {
      sent.add(frame);
    }

    @Override
    public long queuedBytes() {
      return queuedBytes;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
