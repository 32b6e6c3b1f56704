package io.oneheap.runtime.fields;

import io.oneheap.BatchRefusedException;
import io.oneheap.FrameworkHooks.Releases;
import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.fields.CacheDigests.Fill;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.Undoing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Saves the digests of one thread's first fills. As a rule the fill waits for that. Otherwise it is
 * saved soon after, and a cache that has lost a race is emptied, so that its next use throws.
 */
final class DigestSaves implements Releases {
  private static final int FILLS_IN_BATCH = 256;
  private static final int MOST_TRIES = 5;

  /** Fills that follow each other within this time are one walk over many objects. */
  private static final long WALK_NANOS = Duration.ofSeconds(1).toNanos();

  /** A write needs some lock. No other node asks for this one: a lost race refuses the batch. */
  private static final long OWN_LOCK = Ids.named(UUID.randomUUID().getLeastSignificantBits());

  private static final Queue<Fill> WAITING = new ConcurrentLinkedQueue<>();
  private static final AtomicBoolean HAS_SAVER = new AtomicBoolean();
  private static final ThreadLocal<DigestSaves> OWN = ThreadLocal.withInitial(DigestSaves::new);

  private final Thread thread = Thread.currentThread();

  /** They may rest on the thread's drafts. If those were lost, no node could fill the cache. */
  private final List<Fill> behindDrafts = new ArrayList<>(0);

  private @Nullable Runnable stopListening;
  private long lastFillNanos;
  private int fillsInWalk;

  private DigestSaves() {}

  /** Returns false if another fill, with another value, turns out to have been first. */
  static boolean offer(Fill fill) {
    Node node = Shared.node();
    Strand strand = node.strand();
    if (fill.handle().creation == Creation.PRIVATE) {
      if (strand.holdsWriteLock() && !strand.isInSnapshot()) {
        node.set(strand, fill.handle(), fill.slot(), fill.digest()); // It is saved with its object.
      }
    } else if (strand.isInSnapshot()) {
      WAITING.add(fill);
    } else if (strand.hasDrafts() && strand.shippedBody() == null && strand.body() == null) {
      OWN.get().keepBehindDrafts(fill);
    } else {
      return OWN.get().saveUnlessInWalk(fill);
    }
    return true;
  }

  /** A walk waits for only its first fills, and not for a save for each object. */
  private boolean saveUnlessInWalk(Fill fill) {
    fillsInWalk = System.nanoTime() - lastFillNanos < WALK_NANOS ? fillsInWalk + 1 : 1;
    boolean isFirst = true;
    if (fillsInWalk <= FILLS_IN_BATCH) {
      isFirst = save(List.of(fill)).isEmpty();
    } else {
      saveSoon(List.of(fill));
    }
    lastFillNanos = System.nanoTime();
    return isFirst;
  }

  private void keepBehindDrafts(Fill fill) {
    if (stopListening == null) {
      stopListening = Shared.node().commitListeners.listen(this);
    }
    int before = behindDrafts.size();
    Undoing.before(this, () -> () -> dropFrom(before));
    behindDrafts.add(fill);
  }

  /** The caches are emptied too, since they show writes that never took effect. */
  private void dropFrom(int first) {
    while (behindDrafts.size() > first) {
      behindDrafts.remove(behindDrafts.size() - 1).clear();
    }
  }

  @Override
  public void entering() {}

  @Override
  public void publishing() {}

  @Override
  public void failed(HeapException cause) {
    if (thread.equals(Thread.currentThread())) {
      dropFrom(0);
    }
  }

  @Override
  public void left(boolean hadFailed) {
    if (!thread.equals(Thread.currentThread()) || stopListening == null) {
      return;
    } else if (hadFailed) {
      dropFrom(0);
    }
    if (!Shared.node().strand().hasDrafts()) {
      stopListening.run();
      stopListening = null;
      saveSoon(behindDrafts);
      behindDrafts.clear();
    }
  }

  private static void saveSoon(List<Fill> fills) {
    WAITING.addAll(fills);
    if (!WAITING.isEmpty() && !HAS_SAVER.getAndSet(true)) {
      Background.start(
          () -> {
            try {
              saveWaiting();
            } finally {
              HAS_SAVER.set(false);
              saveSoon(List.of());
            }
          });
    }
  }

  /** Follows a snapshot too. */
  static void saveWaiting() {
    while (!WAITING.isEmpty()) {
      List<Fill> batch = new ArrayList<>();
      for (Fill next; batch.size() < FILLS_IN_BATCH && (next = WAITING.poll()) != null; ) {
        batch.add(next);
      }
      save(batch).forEach(Fill::clear);
    }
  }

  /** Returns the fills that differ from a saved one. A getter must work though the save fails. */
  private static List<Fill> save(List<Fill> fills) {
    for (int tries = 1; ; tries++) {
      try {
        return Shared.node().asides.save(strand -> write(strand, fills));
      } catch (HeapException e) {
        if (!(e instanceof BatchRefusedException) || tries == MOST_TRIES) {
          return List.of();
        }
      }
    }
  }

  private static List<Fill> write(Strand strand, List<Fill> fills) {
    Node node = Shared.node();
    Handle lock = node.handle(OWN_LOCK);
    lock.attach("the digests of transient caches");
    List<Fill> losers = new ArrayList<>();
    node.acquire(strand, lock, Mode.WRITE);
    try {
      for (Fill fill : fills) {
        Object saved = node.read(strand, fill.handle()).get(fill.slot());
        if (!fill.isComparableTo(saved)) {
          node.set(strand, fill.handle(), fill.slot(), fill.digest());
        } else if (fill.differsFrom(saved)) {
          losers.add(fill);
        }
      }
    } finally {
      node.release(strand, lock);
    }
    return losers;
  }
}
