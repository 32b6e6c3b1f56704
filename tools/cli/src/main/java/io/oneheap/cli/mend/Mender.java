package io.oneheap.cli.mend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.api.Node;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Address;
import io.oneheap.runtime.collections.buckets.BucketMap;
import io.oneheap.runtime.collections.buckets.BucketTable;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.transport.Security;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the heap as a node for as long as one change takes. So the change is an ordinary batch
 * under ordinary locks, and has every promise that a program's has.
 */
public final class Mender {
  /** The root of a concurrent map with a line for each change, by its time and author. */
  public static final String LOG = "oneheap/changes";

  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final Duration LOCK_LIMIT = Duration.ofSeconds(10);
  private static final long CACHE_BYTES = 256 << 20;

  /** While it holds one lock it waits only so long for another, since it knows no lock order. */
  private static final long FURTHER_LOCK_NANOS = MILLISECONDS.toNanos(500);

  private final NodeSettings settings;
  private final String author;

  public Mender(List<Address> servers, Security security, String author) {
    this.author = author;
    settings =
        new NodeSettings(
            servers, CACHE_BYTES, LIMIT, LIMIT, "oneheap command of " + author, security, LIMIT);
  }

  /**
   * Saves a change and its line in the log as one batch, or throws a {@link Refusal}.
   *
   * @param lockName that of a named lock to take before {@code locks}, or null
   * @param looksTheSame asked under the locks
   * @param line null if the change is not logged
   */
  public void make(
      Change change,
      @Nullable String lockName,
      List<Long> locks,
      BooleanSupplier looksTheSame,
      @Nullable String line) {
    try (Node node = Node.connect(settings)) {
      JoinedHeap.use(node);
      List<Handle> all = new ArrayList<>();
      if (lockName != null) {
        all.add(MonitorLocks.named(lockName));
      }
      locks.forEach(lock -> all.add(node.handle(lock)));
      change.innerLocks().forEach(lock -> all.add(node.handle(lock)));
      List<Handle> held = all.stream().distinct().toList();
      BucketTable log = new BucketTable(node, logOf(node));
      acquire(node, held);
      node.blocks.atomically(
          node.strand(),
          held,
          () -> {
            if (!looksTheSame.getAsBoolean() || !change.draft(node, JoinedHeap.get().types())) {
              throw new Refusal("It has changed since it was shown, so nothing was saved.");
            }
            if (line != null) {
              log.computeIfAbsent(node.strand(), Instant.now() + " " + author, any -> line);
            }
            return true;
          });
      node.publication.save(node.strand());
      held.forEach(lock -> node.releaseSpent(node.strand(), lock));
    } catch (OutcomeUnknownException e) {
      throw new Refusal(
          "It may or may not have been saved: `oneheap object %s` shows whether it was. %s",
          LOG, String.valueOf(e.getMessage()));
    } catch (HeapException e) {
      throw new Refusal("Nothing was saved. %s", String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal("The command was interrupted, so nothing was saved.");
    }
  }

  private static Handle logOf(Node node) {
    return (Handle)
        new BucketTable(node, node.handle(Ids.ROOTS))
            .computeIfAbsent(
                node.strand(),
                LOG,
                partition -> {
                  int type =
                      JoinedHeap.get()
                          .types()
                          .register(ConcurrentHashMap.class.getName(), List.of())
                          .type();
                  Handle map = node.create(node.newId(partition), type);
                  node.define(map, Slots.of(BucketMap.image()));
                  return map;
                });
  }

  /** If a lock is busy, it gives up the others, and waits for that one first. */
  private static void acquire(Node node, List<Handle> locks) throws InterruptedException {
    List<Handle> order = new ArrayList<>(locks);
    long endNanos = System.nanoTime() + LOCK_LIMIT.toNanos();
    for (int held = 0; held < order.size(); ) {
      long leftNanos = endNanos - System.nanoTime();
      Handle next = order.get(held);
      if (node.acquire(
          node.strand(),
          next,
          Mode.WRITE,
          held == 0 ? Math.max(1, leftNanos) : FURTHER_LOCK_NANOS)) {
        held++;
        continue;
      }
      node.releaseAll(node.strand(), order.subList(0, held));
      if (held == 0 || leftNanos <= 0) {
        throw new Refusal(
            "The lock @%d stayed busy for %d s, so nothing was saved. See `oneheap locks`.",
            next.id(), LOCK_LIMIT.toSeconds());
      }
      order.add(0, order.remove(held));
      held = 0;
    }
  }
}
