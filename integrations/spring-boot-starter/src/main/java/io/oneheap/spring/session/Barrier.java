package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Watches;
import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each write to the objects of one {@link Loan}, and tells {@link CopyWrites}. The node
 * keeps it for as long as any of those objects, so it keeps neither them nor their session.
 * Thread-safe.
 */
final class Barrier implements Runnable {
  final Store store;
  final Origin origin;
  private final WeakReference<Object> value;
  private volatile WeakReference<@Nullable Loan> loan = new WeakReference<>(null);
  private volatile WeakReference<@Nullable StoredSession> session = new WeakReference<>(null);

  /** Finds the session again after an eviction. */
  private volatile String id = "";

  /** Cleared once the copy has left the session. */
  private volatile boolean isOn;

  /** Until then, a block that has changed the objects is expected to save them. */
  private volatile long heldBackUntilNanos = System.nanoTime();

  Barrier(Store store, Loan loan) {
    this.store = store;
    this.origin = loan.origin;
    this.value = new WeakReference<>(loan.value);
  }

  @Override
  public void run() {
    if (isOn) {
      store.copyWrites().written(this);
    }
  }

  /** Watches the objects that the loan has now, and no longer those that it has lost. */
  void cover(Loan now, Watch before) {
    loan = new WeakReference<>(now);
    isOn = true;
    Set<Object> objects = now.graph.watch().changeableAndOwners();
    Watches watches = store.hooks().watches();
    objects.forEach(it -> watches.watch(it, this));
    before.objects().filter(it -> !objects.contains(it)).forEach(it -> watches.unwatch(it, this));
  }

  /** As in one JVM, a change to the objects is no longer the session's. */
  void lift() {
    isOn = false;
  }

  void noteSession(StoredSession stored) {
    session = new WeakReference<>(stored);
    id = stored.id();
  }

  /** Returns null once the session has ended. */
  @Nullable StoredSession session() {
    StoredSession stored = cachedSession();
    stored = stored != null ? stored : store.table().find(id);
    return stored == null || stored.hasEnded() ? null : stored;
  }

  @Nullable StoredSession cachedSession() {
    return session.get();
  }

  /** Returns null once the node has forgotten it, as outdated or with its session. */
  @Nullable Loan loan() {
    return loan.get();
  }

  /** Returns null if the program has kept only a part of the attribute. */
  @Nullable Object value() {
    return value.get();
  }

  void holdBack(long nanos) {
    heldBackUntilNanos = System.nanoTime() + nanos;
  }

  boolean isHeldBack() {
    return System.nanoTime() - heldBackUntilNanos < 0;
  }
}
