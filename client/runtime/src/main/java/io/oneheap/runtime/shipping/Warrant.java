package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.SentFields;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * One offer's word that the {@link SentFields} which it carries have not been changed or shared.
 *
 * <p>The offer names a shared flag of its node's, which the holder reads after the section. A
 * thread that changes such a field raises the flag, and waits until that is saved. Whoever has seen
 * that thread's later work also sees the flag. The writer never waits for the section itself, which
 * may need one of its locks.
 */
final class Warrant implements SentFields.Carrier {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  /** The flag that this node's offers to each stripe name now. */
  private static final Map<Integer, Flag> FLAGS = new ConcurrentHashMap<>();

  /** It is raised once, and then replaced. So is one that may have been collected. */
  private static final class Flag {
    final Object[] shared = {false};
    final long expiries = Shared.node().expiries();
    volatile boolean isSpent;
    volatile boolean isRaised;
  }

  private final Flag flag;

  /** Only the offering thread uses this. */
  private final List<SentFields> objects = new ArrayList<>(1);

  private volatile boolean hasEnded;

  /** The flag lies beside the lock, so that the section needs no other stripe for it. */
  Warrant(Handle lock) {
    Node node = Shared.node();
    int stripe = node.stripeOf(lock.id());
    Flag present = FLAGS.get(stripe);
    if (present == null || present.isSpent || present.expiries != node.expiries()) {
      present = new Flag();
      Shared.encode(present.shared, Ids.partition(lock.id()), "a flag");
      FLAGS.put(stripe, present);
    }
    flag = present;
  }

  /** Returns what the holder gives to {@link #isVoid}. */
  Handle flag() {
    return requireNonNull(Shared.handleOf(flag.shared));
  }

  static boolean isVoid(Handle flag) {
    return !Boolean.FALSE.equals(Shared.read(flag).get(0));
  }

  /** Precedes the reading of a field. Returns false if it must not be sent. */
  boolean covers(Shareable object, int number) {
    SentFields fields = SentFields.of(object);
    return fields != null && fields.send(number, this) && objects.add(fields);
  }

  void end() {
    hasEnded = true;
    objects.forEach(fields -> fields.end(this));
  }

  @Override
  public void callOff() {
    flag.isSpent = true;
    while (!flag.isRaised && !hasEnded) {
      try {
        raise();
        flag.isRaised = true;
      } catch (HeapException e) { // The write itself was right, and has no part in this.
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private void raise() {
    Node node = Shared.node();
    Handle handle = flag();
    node.apart(
        strand -> {
          node.acquire(strand, handle, Mode.WRITE);
          try {
            node.set(strand, handle, 0, true);
          } finally {
            node.release(strand, handle);
          }
          return true;
        });
  }
}
