package io.oneheap.spring.output;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the container no output until the changes before it are saved. So it does not matter when
 * the container sends what it has. Thread-safe.
 *
 * <p>During a dispatch, writes are held here, up to the size of the response's buffer, and then
 * repeated on the container as they were made. So a page costs one save for each buffer.
 *
 * <p>Only the dispatcher can save its own writes. Another thread cannot wait for that, since the
 * dispatcher may be waiting for that thread. So its output is put off, and the dispatcher sends it
 * at its next save.
 */
public final class ResponseGate {
  static final long MOST_BYTES_PUT_OFF = 16 << 20;

  private final GatedRequest request;
  private final Fence fence;
  private final Runnable save;
  private final JettyOutput jetty;
  private final Duration limit;
  private final Senders senders;
  private final Relay relay;
  private final AtomicReference<@Nullable Runnable> heldDispatch = new AtomicReference<>();
  private volatile @Nullable Queue<CompletableFuture<?>> earlySaves;

  /**
   * Set from when a step is put off, or the queue is being sent, until all have run. Later steps
   * then queue behind it.
   */
  private volatile boolean closed;

  private volatile @Nullable Thread sender;
  private List<Step> queue = new ArrayList<>(0);
  private long queuedBytes;

  /** One call on the container's response. */
  public interface Step {
    void run() throws IOException;
  }

  /** One call of a listener of the program's. */
  public interface Callback<E extends Exception> {
    void run() throws E;
  }

  public ResponseGate(
      GatedRequest request,
      Fence fence,
      Runnable save,
      JettyOutput jetty,
      Executor threads,
      Duration limit) {
    this.jetty = jetty;
    this.request = request;
    this.fence = fence;
    this.save = save;
    this.limit = limit;
    this.relay = new Relay(threads, limit);
    this.senders = request.senders(this::holdBackUntil, this::failWithSender);
  }

  boolean isClosed() {
    return (closed && !Thread.currentThread().equals(sender)) || relay.holdsCommit();
  }

  /** Returns whether this thread is about to send the queue, so other threads' output waits. */
  public boolean isSending() {
    return closed && Thread.currentThread().equals(sender);
  }

  /** The container may be turning such a response into an error on another thread. */
  boolean hasFailed() {
    return (request.hasFailed() && !request.isDispatching()) || fence.isClosed();
  }

  /** Holds the monitor, so the change cannot follow {@link #drop} and undo the error's status. */
  synchronized void unlessFailed(Runnable change) {
    if (!hasFailed()) {
      change.run();
    }
  }

  /** Refuses input and output as a container does once the client has gone. */
  void requireUnfailed() throws IOException {
    try {
      if (!request.isDispatching()) {
        request.requireUnfailed();
      }
    } catch (IllegalStateException e) {
      IOException refusal = new IOException(e.getMessage(), e.getCause());
      if (!request.hasDispatcher()) { // Or else that thread will find the failure.
        request.endAsFailed(
            refusal); // After this exception, a program may leave that to the container.
      }
      throw refusal;
    }
  }

  /** Has the container's thread work for this request, so that a listener may change its copies. */
  public <E extends Exception> void callBack(Callback<E> listener) throws E {
    Runnable leave = request.enter();
    try {
      listener.run();
    } finally {
      leave.run();
    }
  }

  /** Makes a call on one of the container's streams. */
  <T extends @Nullable Object> T get(Fence.Call<T, IOException> call) throws IOException {
    return fence.<T, IOException>pass(
        () -> {
          requireUnfailed();
          return call.run();
        },
        () -> {
          throw Fence.refusal();
        });
  }

  void run(Step step) throws IOException {
    get(
        () -> {
          step.run();
          return true;
        });
  }

  /** For a stream's call that cannot throw {@code IOException}. */
  boolean ask(BooleanSupplier question, boolean ifFailed) {
    return fence.pass(() -> hasFailed() ? ifFailed : question.getAsBoolean(), () -> ifFailed);
  }

  void tell(Runnable call) {
    ask(
        () -> {
          call.run();
          return true;
        },
        false);
  }

  /** Saves, and runs the writes that are held and then {@code step}. */
  public void commit(Step step) throws IOException {
    requireUnfailed();
    followSender();
    request.saveOtherThread();
    pass(0, 0, step, () -> step);
  }

  /**
   * Holds a write if that leaves less than {@code room} held, and otherwise commits it. {@code
   * later} gives the same step, with data that the caller can no longer change.
   */
  void write(int length, int room, Step step, Supplier<Step> later) throws IOException {
    requireUnfailed();
    followSender();
    request.saveOtherThread(); // The dispatcher, which may send this write, could not.
    if (!hold(Math.max(1, length), room, later)) {
      pass(length, room, step, later);
    }
  }

  /** This thread may work for another request, whose changes its output may confirm. */
  private void followSender() throws IOException {
    senders.follow(true);
    requireUnfailed();
  }

  /** Asks for a dispatch, whose output may confirm this thread's changes, once those are saved. */
  public void dispatch(Runnable dispatch) {
    senders.followWholeBlock();
    Queue<CompletableFuture<?>> saves = earlySaves;
    if (saves != null) {
      Stream.generate(saves::poll).takeWhile(Objects::nonNull).forEach(this::holdBackUntil);
    }
    heldDispatch.set(dispatch);
    relay.afterwards(this::dispatchNow);
  }

  /** Call it also at a time-out, which the request has not earned. Its output still waits. */
  public void dispatchNow() {
    Runnable dispatch = heldDispatch.getAndSet(null);
    if (dispatch != null) {
      request.dispatch(dispatch);
    }
  }

  /** Has the next dispatch wait for the saves that this queue has by then. */
  public void holdDispatchFor(Queue<CompletableFuture<?>> saves) {
    earlySaves = saves;
  }

  /** Lets no later output pass before that save, unless the request has ended. */
  public void holdBackIfOpen(CompletableFuture<?> save) {
    if (request.isOpen()) {
      holdBackUntil(save);
    }
  }

  private void holdBackUntil(CompletableFuture<?> save) {
    relay.holdBackUntil(save, this::failWithSender);
  }

  private void failWithSender(Throwable cause) {
    RuntimeException failure =
        new IllegalStateException(
            "Another request has written to this response, and its changes were not saved.", cause);
    request.fail(failure);
    if (!request.hasDispatcher()) {
      request.endAsFailed(failure);
    }
  }

  /**
   * Only the end of a dispatch is sure to send them: a container may end any other phase unseen.
   */
  private synchronized boolean hold(int length, int room, Supplier<Step> later) {
    boolean holds =
        !closed
            && queuedBytes + length < room
            && ((request.hasDispatcher() && !request.wentAsync()) || request.awaitsDispatcher());
    if (holds) {
      enqueue(length, later);
    }
    return holds;
  }

  private void enqueue(int length, Supplier<Step> later) {
    queue.add(later.get());
    queuedBytes += length;
  }

  synchronized boolean holdsWrites() {
    return !closed && !queue.isEmpty();
  }

  /** Runs a reset, unless output that the container has yet to get has committed the response. */
  void reset(Runnable reset) {
    if (isClosed() && !hasFailed()) {
      throw new IllegalStateException("Cannot reset a response that has been committed.");
    }
    relay.betweenSteps(reset);
  }

  /** Drops the writes that are held, since the container's buffer has been reset. */
  synchronized void clear() {
    if (!closed) {
      relay.clear();
      queue.clear();
      queuedBytes = 0;
    }
  }

  /** Call it also on both sides of each call that opens or resets the container's stream. */
  synchronized void followForward() {
    if (request.hasDispatcher() && jetty.hasBeenReset()) {
      clear();
    }
  }

  /** Does {@link #commit} for a call that cannot throw {@code IOException}. */
  void commitUnchecked(Runnable call) {
    try {
      commit(call::run);
    } catch (IOException e) {
      if (!hasFailed()) { // Or else the output that follows will throw.
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Saves and gives the container the writes that are held, if there are any. */
  public void handOver() {
    if (holdsWrites()) {
      commitUnchecked(() -> {});
    }
  }

  private void pass(int length, int room, Step step, Supplier<Step> later) throws IOException {
    if (request.isDispatching() && closed && !isSending()) {
      open(save);
    }
    List<Step> held = takeOrPutOff(length, later);
    if (held == null) {
      return;
    }
    try {
      save.run();
    } catch (RuntimeException e) {
      requireUnfailed();
      throw e;
    }
    relay.send(length, room, fenced(held, step), () -> fenced(held, later.get()));
  }

  private Step fenced(List<Step> held, Step last) {
    return () ->
        run(
            () -> {
              runAll(held);
              last.run();
            });
  }

  private void send(List<Step> steps) throws IOException {
    if (!steps.isEmpty()) {
      relay.send(0, 0, () -> runAll(steps), () -> fenced(steps, () -> {}));
    }
  }

  /** Call it before the container ends the response, and with no lock. */
  public void awaitSent() throws IOException {
    if (relay.isHoldingBack()) {
      relay.awaitSent();
    }
  }

  /** Returns the writes that come before a step, or null if that has been put off. */
  private synchronized @Nullable List<Step> takeOrPutOff(int length, Supplier<Step> later)
      throws IOException {
    if (Thread.currentThread().equals(sender)) {
      return List.of();
    } else if (request.isDispatching()) {
      return takeQueue();
    }
    long end = System.nanoTime() + limit.toNanos();
    while (closed && queuedBytes > MOST_BYTES_PUT_OFF) {
      await(end - System.nanoTime());
    }
    closed = closed || request.awaitsDispatcher();
    if (!closed) {
      return takeQueue();
    }
    enqueue(length, later);
    return null;
  }

  private void await(long nanos) throws IOException {
    if (nanos <= 0) {
      throw new IOException(
          "This thread's output waits for the request's own thread to save the session. Have that"
              + " thread call response.flushBuffer() before it hands the response over.");
    }
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /**
   * Runs {@code firstSave}, and sends what was held or put off. If the request has failed, that is
   * dropped.
   */
  public void open(Runnable firstSave) throws IOException {
    sender = Thread.currentThread();
    try {
      List<Step> first = take(false);
      firstSave.run();
      send(first);
      for (List<Step> steps = take(false); !steps.isEmpty(); steps = take(false)) {
        save.run();
        send(steps);
      }
    } catch (IOException | RuntimeException | Error e) {
      drop();
      throw e;
    } finally {
      sender = null;
    }
  }

  public void drop() {
    take(true);
  }

  private static void runAll(List<Step> steps) throws IOException {
    for (Step step : steps) {
      step.run();
    }
  }

  private synchronized List<Step> take(boolean forGood) {
    List<Step> steps = takeQueue();
    closed = !steps.isEmpty() && !forGood;
    notifyAll();
    return steps;
  }

  private List<Step> takeQueue() {
    followForward();
    List<Step> steps = queue;
    queue = new ArrayList<>(0);
    queuedBytes = 0;
    return steps;
  }
}
