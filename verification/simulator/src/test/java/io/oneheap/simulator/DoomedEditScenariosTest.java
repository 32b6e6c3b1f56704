package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A thread of {@code a} puts a value in a map, while {@code b} changes the map under another lock.
 * The next holder of the first lock reads the map before that batch has its result.
 */
class DoomedEditScenariosTest extends Story {
  private static final long OURS = Ids.named(1L << 40);
  private static final long THEIRS = Ids.named(2L << 40);

  @Test
  void theValueIsNotShownUnderAnotherKey() {
    User reader = readBehindThePut(rival -> rival.splice(0, 2).put(0, "new", "new's"));

    assertThat(reader.seen).as("the map as it was shown").isEmpty();
    assertThat(reader.failures).isNotEmpty().allMatch(BatchRefusedException.class::isInstance);
  }

  @Test
  void aChangeToAnotherEntryIsShownWithIt() {
    User reader = readBehindThePut(rival -> rival.put(2, "other", "changed"));

    assertThat(reader.seen).containsExactly("key", "key's", "other", "changed");
    assertThat(reader.failures).isEmpty();
  }

  private User readBehindThePut(Consumer<User> change) {
    new User(a).lock(OURS).splice(1, 4).put(0, "key", "").put(2, "other", "").unlock(OURS).finish();
    User author = new User(a).lock(OURS).put(0, "key", "key's").finish();
    Faults.Fault late = holdMessagesTo(a);
    User rival = new User(b).lock(THEIRS);
    change.accept(rival);
    rival.unlock(THEIRS).finish();
    Runnable save = holdSaves();
    author.unlock(OURS);
    aWhile();
    late.heal();
    aWhile();

    User reader = new User(a).lock(OURS).readAll();
    aWhile();
    save.run();
    author.finish();
    return reader.finish().unlock(OURS).finish();
  }

  private final class User extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    final List<@Nullable Object> seen = new ArrayList<>();

    private final SimulatedNode home;
    private final Handle map;

    User(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      map = node.handle(sim.layout.racedList);
      map.scope(Scope.ENTRIES);
    }

    User lock(long lock) {
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    User unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    User splice(int removed, int inserted) {
      steps.add(() -> core.splice(strand, map, 0, removed, inserted));
      return this;
    }

    User put(int entry, String key, String value) {
      read(
          strand,
          map.id(),
          version -> {
            if (version.get(entry) == null) {
              steps.add(() -> core.set(strand, map, entry, key));
            }
            steps.add(() -> core.set(strand, map, entry + 1, value));
          });
      return this;
    }

    User readAll() {
      read(
          strand,
          map.id(),
          all -> IntStream.range(0, all.length()).forEach(slot -> seen.add(all.get(slot))));
      return this;
    }

    User finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
