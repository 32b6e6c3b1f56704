package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import io.oneheap.transport.PolledNetwork;
import io.oneheap.transport.Security;
import io.oneheap.transport.SocketNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server's network, with so many busy callers that helpers read their sockets. */
class CrowdedNetworkTest {
  private static final int CALLERS = 24;

  private final Ends accepted = new Ends();
  private final Ends dialled = new Ends();
  private final List<Connection> heardFrom = new ArrayList<>();
  private PolledNetwork server;
  private SocketNetwork callers;

  @TempDir Path directory;

  @AfterEach
  void close() {
    callers.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachCallersFramesArriveWholeAndInOrderOnTheOwnersThread(boolean tls) {
    connect(tls);
    Thread owner = Thread.currentThread();
    Map<Connection, List<Integer>> heard = new HashMap<>();
    accepted.onFrame =
        (from, frame) ->
            heard
                .computeIfAbsent(from, first -> new ArrayList<>())
                .add(Thread.currentThread().equals(owner) ? Arrays.hashCode(frame) : 0);
    List<Integer> sent = new ArrayList<>();
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      byte[] frame = new byte[1 + random.nextInt(round % 16 == 0 ? 100_000 : 6_000)];
      random.nextBytes(frame);
      sent.add(Arrays.hashCode(frame));
      dialled.open.forEach(caller -> caller.send(frame));
      if (random.nextInt(3) == 0) {
        server.poll(0, () -> {});
      }
    }
    pollUntil(() -> dialled.open.stream().allMatch(caller -> caller.queuedBytes() == 0));
    dialled.open.forEach(Connection::close);
    pollUntil(accepted.open::isEmpty);

    assertThat(heard.values()).hasSize(CALLERS).allMatch(sent::equals);
  }

  @Test
  void tasksAndUrgentFramesDoNotWaitForARoundOfTheOthers() {
    connect(false);
    Connection mirror = heardFrom.get(0);
    server.makeUrgent(mirror);
    List<String> events = new ArrayList<>();
    accepted.onFrame =
        (from, frame) -> {
          if (events.isEmpty()) {
            server.execute(() -> events.add("task"));
            dialled.open.get(0).send(new byte[1]);
          }
          events.add(from.equals(mirror) ? "mirror" : "node");
          LockSupport.parkNanos(5_000_000);
        };
    dialled.open.stream().skip(1).forEach(caller -> caller.send(new byte[1]));
    pollUntil(() -> events.size() == CALLERS + 1);

    assertThat(events.subList(0, CALLERS / 2)).contains("task", "mirror");
  }

  private void connect(boolean tls) {
    Address address = new Address("127.0.0.1", Ports.free(1));
    new CredentialFiles(directory).create(List.of(address), CredentialFiles.DEFAULT_LIFE);
    server = new PolledNetwork("server", security(tls, Party.SERVER));
    callers = new SocketNetwork("callers", 1, security(tls, Party.APPLICATION));
    server.listen(address, accepted, CALLERS);
    accepted.onFrame = (from, frame) -> heardFrom.add(from);
    while (heardFrom.size() < CALLERS) {
      Connection caller = callers.dial(address, dialled);
      pollUntil(() -> dialled.open.contains(caller));
      caller.send(new byte[1]);
      pollUntil(() -> heardFrom.size() == dialled.open.size());
    }
  }

  private Security security(boolean tls, Party party) {
    return tls ? Security.tls(directory, party) : Security.LOOPBACK;
  }

  private void pollUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos).isLessThan(60_000_000_000L);
      server.poll(1_000_000, () -> {});
    }
  }

  private static final class Ends implements Connection.Listener {
    final List<Connection> open = new CopyOnWriteArrayList<>();
    BiConsumer<Connection, byte[]> onFrame = (from, frame) -> {};

    @Override
    public void opened(Connection connection) {
      open.add(connection);
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      onFrame.accept(connection, frame);
    }

    @Override
    public void closed(Connection connection) {
      open.remove(connection);
    }
  }
}
