package io.oneheap.stripe.pipeline;

import io.oneheap.protocol.Invariants;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the active's two halves, which may run on two threads.
 *
 * <p>The <i>front</i> reads, checks, stamps and logs, and owns the leases and the locks. The
 * <i>back</i> owns the saved state, the copies and all that is sent to nodes. The front queues
 * <i>tasks</i> for the back, which runs them in order. So the back does just what one thread would
 * have done, only later. What the front must learn from it comes as <i>notes</i>, which the front
 * reads before each frame. It therefore knows all that a node can have heard.
 *
 * <p>Rare work needs both halves at once. It calls {@link #drain}, and then the front may touch
 * everything until the pass ends. What changes only then, such as the list of members, both may
 * read at any time. A server that is not active stays drained.
 *
 * <p>Methods are the front's unless they say otherwise.
 */
public final class Pipeline {
  /** Tasks cross to the back in parcels, since each crossing costs a few cache misses. */
  private static final int PARCEL_TASKS = 32;

  /** What a task is taken to keep alive, unless {@link #keeps} says more. */
  private static final int TASK_BYTES = 256;

  private static final int PARCEL_BYTES = 64 << 10;

  private static final class Parcel {
    final Runnable[] tasks = new Runnable[PARCEL_TASKS];
    int count;
    long bytes;
  }

  private final long maxBytes;
  private final Queue<Parcel> parcels = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> notes = new ConcurrentLinkedQueue<>();
  private final AtomicLong doneBytes = new AtomicLong();

  /** Whichever thread holds this is the back. */
  private final ReentrantLock back = new ReentrantLock();

  private Runnable wakeBack = this::catchUp;
  private Runnable wakeFront = () -> {};
  private volatile boolean hasNews;
  private volatile @Nullable Throwable failure;

  // Only the front writes these.
  private Parcel gathered = new Parcel();
  private long handedBytes;
  private boolean isDrained = true;
  private boolean keepsUp = true;
  private boolean isUsedInPass;

  /** Once the queued tasks keep {@code maxBytes} alive, the front waits for them. */
  public Pipeline(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Lets the owner choose when and where the back runs. Until then the front runs each parcel.
   *
   * @param wakeBack must see to it that {@link #step} or {@link #catchUp} follows
   * @param wakeFront is called by the back, and must see to it that a pass follows
   */
  public void runWith(Runnable wakeBack, Runnable wakeFront) {
    this.wakeBack = wakeBack;
    this.wakeFront = wakeFront;
  }

  /** Has the back run a task in its turn. If the caller may act as the back, that is at once. */
  public void toBack(Runnable task) {
    if (mayActAsBack()) {
      task.run();
      return;
    }
    Parcel parcel = gathered;
    parcel.tasks[parcel.count++] = task;
    parcel.bytes += TASK_BYTES;
    if (parcel.count == PARCEL_TASKS) {
      handOver();
    }
  }

  /** Does {@link #toBack} for a task that leaves a note. If the back keeps up, it runs now. */
  public void ask(Runnable task) {
    toBack(task);
    handOverIfKeptUp();
  }

  public void handOverIfKeptUp() {
    if (keepsUp) {
      handOver();
    }
  }

  /** Says that the latest tasks keep a frame or a record of this size alive. */
  public void keeps(long bytes) {
    if (!isDrained && (gathered.bytes += bytes) >= PARCEL_BYTES) {
      handOver();
    }
  }

  /** Lets the back begin on the tasks that have gathered. */
  public void handOver() {
    if (gathered.bytes > 0) {
      closeParcel();
      wakeBack.run();
      long queuedBytes = handedBytes - doneBytes.get();
      keepsUp = queuedBytes == 0;
      if (queuedBytes > maxBytes) {
        catchUp();
      }
      throwIfFailed();
    }
  }

  private void closeParcel() {
    handedBytes += gathered.bytes;
    parcels.add(gathered);
    gathered = new Parcel();
    isUsedInPass = true;
  }

  /** Has the back run a last task. One that lags is spared it if the pass has given it no other. */
  public void endPass(Runnable last) {
    if (keepsUp || isDrained || isUsedInPass || gathered.count > 0) {
      toBack(last);
      handOver();
      isUsedInPass = false;
    }
  }

  /** Returns whether the back ran its last parcel at once, so that a drain would cost nothing. */
  public boolean keepsUp() {
    return keepsUp;
  }

  /** Waits until every task has run. Notes stay unread, since the caller may be in mid-step. */
  public void drain() {
    checkFront();
    if (!isDrained) {
      closeParcel();
      catchUp();
      throwIfFailed();
      isDrained = true;
    }
  }

  /** Drains, and reads the notes. Then the two halves agree. */
  public void drainAndRead() {
    drain();
    readNotes();
  }

  /** Either half may ask. */
  public boolean isDrained() {
    return isDrained;
  }

  /** Queues tasks again. The caller must be between two steps, and keep nothing of the back's. */
  public void reopen() {
    isDrained = false;
  }

  /** Reads both halves' state as it is, between two parcels, without running any. */
  public <T> T inspect(Supplier<T> reading) {
    boolean wasDrained = isDrained;
    back.lock();
    try {
      isDrained = true;
      return reading.get();
    } finally {
      isDrained = wasDrained;
      back.unlock();
    }
  }

  /** Leaves a note for the front, and wakes it. The back calls this. */
  public void toFront(Runnable note) {
    notes.add(note);
    if (!hasNews) {
      hasNews = true;
      wakeFront.run();
    }
  }

  /** Does {@link #toFront} for a note that nothing waits for. It is read within a tick. */
  public void toFrontQuietly(Runnable note) {
    notes.add(note);
  }

  /** Returns whether a note waits that should be read soon. */
  public boolean hasNews() {
    return hasNews;
  }

  /** Runs the back's notes, in order. The caller must be between two steps. */
  public void readNotes() {
    throwIfFailed();
    if (hasNews) {
      hasNews = false;
    }
    for (Runnable note = notes.poll(); note != null; note = notes.poll()) {
      note.run();
    }
  }

  /** Drains for the end of a view, whose notes have no reader any more. */
  public void endView() {
    drain();
    notes.clear();
  }

  /** Runs the oldest parcel, if there is one. Any thread may call this. */
  public void step() {
    runParcels(1);
  }

  /** Runs parcels until there are none. Any thread may call this. */
  public void catchUp() {
    runParcels(Long.MAX_VALUE);
  }

  private void runParcels(long most) {
    back.lock();
    try {
      Parcel parcel;
      for (long left = most; left > 0 && failure == null && (parcel = parcels.poll()) != null; ) {
        for (int i = 0; i < parcel.count; i++) {
          parcel.tasks[i].run();
        }
        doneBytes.lazySet(doneBytes.get() + parcel.bytes);
        left--;
      }
    } catch (RuntimeException | Error e) {
      failure = e;
      wakeFront.run();
    } finally {
      back.unlock();
    }
  }

  private void throwIfFailed() {
    Throwable cause = failure;
    if (cause != null) {
      throw new IllegalStateException("A task left the server's back broken", cause);
    }
  }

  private boolean mayActAsBack() {
    return back.isHeldByCurrentThread() || isDrained;
  }

  /** Guards the back's state. It fails on any run of a wrong path, however the threads fall. */
  public void checkBack() {
    Invariants.check(mayActAsBack(), "the front touches the back's state only after a drain");
  }

  /** Guards the front's state in the same way. */
  public void checkFront() {
    Invariants.check(isDrained || !back.isHeldByCurrentThread(), "the back leaves the front notes");
  }
}
