package io.oneheap.node.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.core.Environment;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.engine.garbage.JvmCollector;
import io.oneheap.node.object.Ticks;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.transport.Security;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A new node is given a, b and c, and some of those addresses have gone to another heap. */
class ChoiceOfHeapTest {
  private static final long OWN = 0xaa;
  private static final long OTHER = 0xbb;
  private static final String SEEDS = "a:1,b:1,c:1";

  private final Map<String, Connection.Listener> listeners = new HashMap<>();
  private final Map<String, Connection> connections = new HashMap<>();
  private long nowNanos;
  private final NodeCore node =
      new NodeCore(
          new NodeSettings(
              Address.parseAll(SEEDS),
              1 << 20,
              Duration.ofSeconds(10),
              Duration.ofSeconds(10),
              "node",
              Security.LOOPBACK),
          new Environment(this::dial, () -> nowNanos, () -> 0, new Random(1), new JvmCollector()));

  @Test
  void itJoinsTheHeapThatListsThemAll_thoughTheOtherAnswersFirst() {
    tick(1);
    says("a", list(OTHER, "a:1,d:1,e:1"), 0, true);
    tick(10);
    assertThat(hasCheckedIn()).isFalse();

    says("b", list(OWN, SEEDS), 1, true);

    assertThat(hasCheckedIn()).isTrue();
    tick(1);
    assertThat(node.memberships().describe()).contains("a:1 holds another heap");
  }

  @Test
  void underOtherNamesItJoinsTheHeapThatTwoHold() {
    tick(1);
    says("a", list(OTHER, "u:1,v:1,w:1"), 0, true);
    says("b", list(OWN, "x:1,y:1,z:1"), 1, true);
    tick(10);
    assertThat(hasCheckedIn()).isFalse();

    says("c", list(OWN, "x:1,y:1,z:1"), 2, false);

    assertThat(hasCheckedIn()).isTrue();
    tick(1);
    assertThat(node.memberships().describe()).contains("a:1 holds another heap");
  }

  @Test
  void itJoinsTheHeapThatHasLeftTwoOfTheAddresses() {
    StripeList moved =
        list(OWN, SEEDS)
            .moving(Address.parse("b:1"), Address.parse("d:1"))
            .moving(Address.parse("c:1"), Address.parse("e:1"));
    tick(1);
    says("b", list(OTHER, "f:1,b:1,c:1"), 1, true);
    says("c", list(OTHER, "f:1,b:1,c:1"), 2, false);
    says("a", moved, 0, false);
    tick(10);
    assertThat(hasCheckedIn()).isFalse();

    says("d", moved, 1, true);

    assertThat(hasCheckedIn()).isTrue();
  }

  @Test
  void itJoinsNeitherOfTwoThatFitAlike_andNamesBoth() {
    tick(1);
    says("a", list(OTHER, "u:1,v:1,w:1"), 0, true);
    says("b", list(OWN, "x:1,y:1,z:1"), 1, true);
    listeners.get("c").closed(connections.get("c"));
    tick(10);

    assertThat(hasCheckedIn()).isFalse();
    assertThat(node.memberships().describe())
        .contains("a:1 holds the heap 00000000000000bb, but b:1 holds the heap 00000000000000aa");
  }

  @Test
  void oneServerIsEnoughIfTheOthersAreDownOrSilent() {
    tick(1);
    listeners.get("c").closed(connections.get("c"));
    tick(20);
    says("a", list(OWN, "x:1,y:1,z:1"), 0, true);
    assertThat(hasCheckedIn()).isFalse();

    tick(70);

    assertThat(hasCheckedIn()).isTrue();
  }

  private boolean hasCheckedIn() {
    return node.memberships().get(0).link.hasActive();
  }

  private static StripeList list(long heap, String servers) {
    return StripeList.founding(heap, Topology.parse(servers));
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      nowNanos += Ticks.NANOS;
      node.tick();
    }
  }

  private void says(String host, StripeList list, int self, boolean isActive) {
    Connection.Listener listener = listeners.get(host);
    Connection connection = connections.get(host);
    listener.opened(connection);
    ToNodeCodec out = new ToNodeCodec(new Wire(frame -> listener.received(connection, frame)));
    out.role(new Role(list.heap(), 1, isActive, 0, self, list, Role.ANY_BATCH));
    out.flush();
  }

  private Connection dial(Address address, Connection.Listener listener) {
    listeners.put(address.host(), listener);
    connections.put(address.host(), new Wire(frame -> {}));
    return connections.get(address.host());
  }

  private record Wire(Consumer<byte[]> to) implements Connection {
    @Override
    public void send(byte[] frame) {
      to.accept(frame);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
