package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.settings.ServerSettings;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server with the smallest Java heap has 2 MB each for grants, copies and snapshots. */
class JavaHeapTest {
  private static final int MAX_OBJECTS = 100;
  private static final int BUDGET_GRANTS = 22_000;
  private static final int MANY = 50_000;

  private final TestStripe stripe = new TestStripe(1);
  private final TestNode node;
  private final TestNode other;

  JavaHeapTest() {
    stripe.failOver(MAX_OBJECTS, ServerSettings.LEASE_NANOS);
    node = stripe.node();
    other = stripe.node();
  }

  @Test
  void theNodeWithTheMostGrantsIsAskedForIdleOnesUntilTheyFit() {
    other.take(MANY + 1, READ);
    node.say(s -> IntStream.rangeClosed(1, MANY).forEach(i -> s.acquire(id(i), READ, List.of())));
    assertThat(node.heard()).hasSize(MANY);

    for (int round = 0; round < 4; round++) {
      stripe.pass(250);
      List<Integer> asked = numbersAfter("recall if idle #", node.heard());
      node.say(
          s ->
              asked.forEach(
                  lock -> s.giveBack(id(lock), node.token(lock), NONE, 0, 0, Exposures.NONE)));
    }

    assertThat(stripe.status().contents().grants())
        .isBetween(BUDGET_GRANTS / 2L, 1L * BUDGET_GRANTS);
    other.hearsNothing();
  }

  @Test
  void watchesPastTheBudgetAreAnsweredAtOnceUntilOthersEnd() {
    node.say(s -> IntStream.rangeClosed(1, MANY).forEach(n -> s.watch(bucket(n), 0)));
    assertThat(node.heard()).hasSizeBetween(MANY / 2, MANY - 1).doesNotContain("changed bucket1");

    node.say(s -> s.unwatch(bucket(1)));
    node.say(s -> s.watch(bucket(MANY), 0));
    node.hearsNothing();
  }

  @Test
  void copiesPastTheBudgetAreInvalidatedAndTheRestStayFollowed() {
    for (int i = 1; i <= MANY; i += 1_000) {
      var wants = IntStream.range(i, i + 1_000).mapToObj(n -> new Want(bucket(32 * n), 0)).toList();
      node.say(s -> s.fetch(wants));
    }
    assertThat(node.heard()).hasSize(MANY);
    stripe.pass(20);
    List<Integer> dropped = numbersAfter("invalidate bucket", node.heard());
    assertThat(dropped).hasSizeBetween(MANY / 4, MANY / 2).allMatch(n -> n % 32 == 0);

    int followed =
        IntStream.rangeClosed(1, MANY)
            .map(n -> 32 * n)
            .filter(n -> !dropped.contains(n))
            .findFirst()
            .orElseThrow();
    other.save(edits().set(bucket(dropped.get(0)), 1).set(bucket(followed), 1));
    stripe.pass(20);

    node.hears("invalidate bucket" + followed);
  }

  @Test
  void eachMapCountsAgainstTheIndex() {
    for (int map = 1; map <= MAX_OBJECTS / 2; map++) {
      node.publish(edits().create(map).set(bucket(map), ref(map), "key", "value"));
    }

    assertThat(node.heard()).filteredOn(line -> line.startsWith("saved")).hasSize(17);
    assertThat(stripe.status().warnings()).singleElement().asString().contains("is full", "map");
  }

  @Test
  void aSnapshotIsLetGoBeforeTheVersionsThatItWouldNeedAreCopied() {
    Edits touchAll = edits();
    for (int serial = 1; serial <= 40; serial++) {
      node.save(edits().create(serial, 0));
      node.save(edits().prepend(serial, 1 << 20));
      touchAll.set(id(serial), (Object) null);
    }
    long usualBytes = bytesAllocatedBy(() -> node.save(touchAll));
    other.say(s -> s.openMoment(1));
    other.hears("opened 1");

    assertThat(bytesAllocatedBy(() -> node.save(touchAll)) - usualBytes).isLessThan(10 << 20);
  }

  @Test
  void noObjectIsPaddedPastWhatTheJavaHeapCanWorkOn() {
    node.save(edits().create(1));
    node.save(edits().prepend(1, 1 << 20));

    long bytes = bytesAllocatedBy(() -> node.publish(edits().prepend(1, 20 << 20)));

    node.hears("refused 3 STORE_FULL");
    assertThat(bytes).isLessThan(10 << 20);
  }

  @Test
  void textsCountByTheirBytes_alsoOnTheirWay() {
    node.save(edits().create(1, new Object[20]));
    stripe.holdDisks();
    for (int slot = 0; slot < 20; slot++) {
      node.publish(edits().setSlot(id(1), slot, "x".repeat(200_000)));
    }
    stripe.releaseDisks();

    assertThat(node.heard()).filteredOn(line -> line.startsWith("saved")).hasSize(10);
  }

  @Test
  void aLongTextCanBeReplacedAgainAndAgain() {
    node.save(edits().create(1, "x".repeat(900_000)));
    stripe.holdDisks();
    for (int i = 1; i <= 3; i++) {
      node.publish(edits().set(id(1), "y".repeat(900_000 + i)).create(1 + i));
    }
    stripe.releaseDisks();

    node.hears("saved 2", "saved 3", "saved 4");
  }

  @Test
  void theVitalsSayHowFullOfObjectsTheStoreIs() {
    long before = stripe.active().core.vitals().objectsPercent();
    node.save(edits().create(1).create(2));

    assertThat(stripe.active().core.vitals().objectsPercent() - before).isEqualTo(2);
  }

  @Test
  void manyReadersOfALargeObjectGetItInTurnAndSmallCopiesPass() {
    node.save(edits().create(1, "x".repeat(3 << 19)).create(2, "small"));
    List<TestNode> readers = Stream.generate(stripe::node).limit(8).toList();
    readers.forEach(reader -> reader.pipe.farEnd.hold(true));
    readers.forEach(reader -> reader.fetch(id(1), 0));
    stripe.pass(20);
    assertThat(readers.stream().mapToLong(reader -> reader.pipe.farEnd.queuedBytes()).sum())
        .isLessThan(3 << 20);

    other.fetch(id(1), 0);
    other.fetch(id(2), 0);
    other.hears("copy #2 [small]");

    readers.forEach(reader -> reader.pipe.farEnd.hold(false));
    stripe.pass(100);
    assertThat(other.heard()).hasSize(1);
    assertThat(readers).allSatisfy(reader -> assertThat(reader.heard()).hasSize(1));
  }

  @Test
  void aNodesLargeFrameWaitsWhileMuchIsUnsaved() {
    ServerCore core = stripe.active().core;
    Connection newcomer = greeted(core);
    stripe.holdDisks();
    assertThat(core.hasRoomForLargeFrame(newcomer)).isTrue();

    node.publish(edits().create(1, "x".repeat(2 << 20)));
    assertThat(core.hasRoomForLargeFrame(newcomer)).isFalse();

    stripe.releaseDisks();
    assertThat(core.hasRoomForLargeFrame(newcomer)).isTrue();
  }

  @Test
  void pastTheBudgetOneLongFrameGoesOnAtATime() {
    ServerCore core = stripe.active().core;
    core.limitArrivals(10 << 20);
    List<Connection> nodes = Stream.generate(() -> greeted(core)).limit(5).toList();
    assertThat(core.mayReadLargeFrame(nodes.get(0), 8 << 20, 6 << 20)).isTrue();
    assertThat(core.mayReadLargeFrame(nodes.get(1), 8 << 20, 4 << 20)).isTrue();
    assertThat(core.mayReadLargeFrame(nodes.get(0), 8 << 20, 7 << 20)).isFalse();
    assertThat(core.mayReadLargeFrame(nodes.get(2), 8 << 20, 3 << 20)).isFalse();
    assertThat(core.mayReadLargeFrame(nodes.get(3), 8 << 20, 0)).isFalse();
    assertThat(core.mayReadLargeFrame(nodes.get(4), 300_000, 0)).isTrue();

    core.closed(nodes.get(1));
    assertThat(core.mayReadLargeFrame(nodes.get(0), 8 << 20, 7 << 20)).isTrue();
    assertThat(core.mayReadLargeFrame(nodes.get(2), 8 << 20, 3 << 20)).isFalse();

    core.received(nodes.get(0), new byte[0]);
    assertThat(core.mayReadLargeFrame(nodes.get(2), 8 << 20, 3 << 20)).isTrue();
    assertThat(core.mayReadLargeFrame(nodes.get(3), 8 << 20, 0)).isTrue();
  }

  @Test
  void slowSendersOfLongFramesDoNotKeepOthersOut() {
    ServerCore core = stripe.active().core;
    core.limitArrivals(64 << 20);
    List<Connection> slow = Stream.generate(() -> greeted(core)).limit(4).toList();
    Connection fast = greeted(core);
    slow.forEach(node -> core.mayReadLargeFrame(node, 35 << 20, 5 << 20));
    assertThat(core.mayReadLargeFrame(fast, 35 << 20, 34 << 20)).isTrue();
    core.received(fast, new byte[0]);

    slow.forEach(node -> core.mayReadLargeFrame(node, 35 << 20, 20 << 20));
    assertThat(core.mayReadLargeFrame(greeted(core), 2 << 20, 1 << 20)).isTrue();

    slow.forEach(node -> core.mayReadLargeFrame(node, 35 << 20, 24 << 20));
    assertThat(core.mayReadLargeFrame(greeted(core), 2 << 20, 0)).as("past the reserve").isFalse();
  }

  static Connection greeted(ServerCore core) {
    Connection connection = new QuietConnection();
    core.opened(connection);
    core.received(connection, Greeting.NODE.frame());
    return connection;
  }

  static long bytesAllocatedBy(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    action.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static List<Integer> numbersAfter(String prefix, List<String> lines) {
    assertThat(lines).allMatch(line -> line.startsWith(prefix));
    return lines.stream().map(line -> Integer.valueOf(line.substring(prefix.length()))).toList();
  }

  private static final class QuietConnection implements Connection {
    @Override
    public void send(byte[] frame) {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
