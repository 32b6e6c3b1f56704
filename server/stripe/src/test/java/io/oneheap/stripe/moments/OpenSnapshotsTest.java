package io.oneheap.stripe.moments;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.batch.Room;
import io.oneheap.stripe.core.Edits;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.member.NodeStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenSnapshotsTest {
  private static final int OBJECTS = 6;

  private final ObjectStore store = new ObjectStore(ByteBuffer::allocate);
  private final NodeStream stream = new NodeStreams(() -> 0).open(null);

  /** The stamps of each object's versions. */
  private final Map<Long, TreeSet<Long>> history = new HashMap<>();

  private OpenSnapshots snapshots;
  private long stamp;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsJustTheVersionsThatOpenSnapshotsRead(boolean isStriped) {
    start(OpenSnapshots.MAX_BYTES, isStriped);
    Random random = new Random(1);
    Map<Long, Long> stamps = new HashMap<>();
    List<Long> open = new ArrayList<>();
    List<Long> unfixed = new ArrayList<>();
    for (long moment = 1; moment < 10_000; moment++) {
      int step = random.nextInt(4);
      if (step == 0) {
        snapshots.open(stream, moment, stamp);
        stamps.put(moment, stamp);
        (isStriped ? unfixed : open).add(moment);
      } else if (step == 1) {
        change(1 + random.nextInt(OBJECTS), "text");
      } else if (step == 2 && open.size() > random.nextInt(20)) {
        snapshots.close(stream, open.remove(random.nextInt(open.size())));
      } else if (!unfixed.isEmpty()) {
        long one = unfixed.remove(random.nextInt(unfixed.size()));
        stamps.put(one, random.nextLong(stamps.get(one), stamp + 1));
        snapshots.fix(stream, one, stamps.get(one));
        open.add(one);
      }
      Set<Long> needed = new HashSet<>();
      for (long each : open) {
        long at = stamps.get(each);
        history.forEach(
            (id, versions) -> {
              assertThat(snapshots.kept.read(id, at).stamp()).isEqualTo(versions.floor(at));
              if (versions.last() > at) {
                needed.add(versions.floor(at));
              }
            });
      }
      if (unfixed.isEmpty()) {
        snapshots.sweep(Integer.MAX_VALUE);
        assertThat(keptVersions()).isEqualTo(needed.size());
      }
    }
    snapshots.closeAll(stream);
    snapshots.sweep(Integer.MAX_VALUE);
    assertThat(snapshots.kept.bytes()).isZero();
  }

  @Test
  void aSnapshotThatNeverGetsItsStampGoesBeforeAnOlderOne() {
    start(1 << 20, true);
    long report = stamp;
    snapshots.open(stream, 1, report);
    snapshots.fix(stream, 1, report);
    change(1, "first");
    snapshots.open(stream, 2, stamp);
    for (int i = 0; i < 100; i++) {
      change(1, "x".repeat(20_000));
    }

    assertThat(snapshots.has(report)).isTrue();
    snapshots.sweep(Integer.MAX_VALUE);
    assertThat(keptVersions()).isOne();
  }

  @Test
  void aSnapshotsManyVersionsGoInSlices_andFirstWhenRoomIsShort() {
    start(1 << 20, false);
    snapshots.open(stream, 1, stamp);
    for (int serial = 100; serial < 5_100; serial++) {
      save(serial, edits().create(serial, ""));
    }
    snapshots.close(stream, 1);
    assertThat(keptVersions()).isGreaterThan(4_900);

    change(1, "x".repeat(900_000));
    long second = stamp;
    snapshots.open(stream, 2, second);
    change(1, "");
    assertThat(snapshots.has(second)).isTrue();
  }

  private void start(long maxBytes, boolean isStriped) {
    snapshots = new OpenSnapshots(store, maxBytes, isStriped);
    for (int serial = 1; serial <= OBJECTS; serial++) {
      save(serial, edits().create(serial, ""));
    }
  }

  private void change(int serial, String text) {
    save(serial, edits().set(id(serial), text));
  }

  private void save(int serial, Edits edits) {
    Input changes = edits.build();
    snapshots.beforeBatch(changes, ++stamp);
    assertThat(store.apply(changes, stamp, List.of(), Room.FREE).refusal()).isNull();
    history.computeIfAbsent(id(serial), first -> new TreeSet<>()).add(stamp);
  }

  private int keptVersions() {
    AtomicInteger count = new AtomicInteger();
    snapshots.forEachBody(body -> count.incrementAndGet());
    return count.get();
  }
}
