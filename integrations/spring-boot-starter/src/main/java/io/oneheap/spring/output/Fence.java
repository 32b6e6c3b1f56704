package io.oneheap.spring.output;

import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the program's threads and the container's request and response. Thread-safe.
 *
 * <p>A failed save ends an asynchronous request while those threads still have them, and the
 * container then reuses both for other requests. So the fence closes when such a request completes,
 * which is before that reuse. It never closes for a request that has not failed.
 */
public final class Fence implements AsyncListener {
  private static final String CLOSED =
      "This request has ended with an error, since its changes to its session could not be saved.";

  /** A call may need a lock that the container holds while it completes the request. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final BooleanSupplier hasFailed;

  /** Has a thread once for each of its calls under way. */
  private final List<Thread> inside = new ArrayList<>(0);

  private final List<Runnable> atAsync = new ArrayList<>(4);
  private @Nullable Runnable end;
  private volatile boolean isAsync;
  private volatile boolean isEnding;
  private volatile boolean isClosed;
  private volatile @Nullable Thread admitted;

  /** One call on the container, or what stands in for it once the fence is closed. */
  public interface Call<T extends @Nullable Object, E extends Throwable> {
    T run() throws E;
  }

  interface Answer {
    @Nullable Object to(Method method, Object @Nullable [] arguments) throws Throwable;
  }

  public Fence(BooleanSupplier hasFailed) {
    this.hasFailed = hasFailed;
  }

  /** Until now nothing could end the request under a call, so none was counted. */
  public synchronized void beginAsync() {
    atAsync.forEach(Runnable::run);
    atAsync.clear();
    isAsync = true;
    isClosed = false; // An error page may begin again.
  }

  /** Runs {@code guard} before the first call that must {@link #pass}. Most requests make none. */
  synchronized void whenAsync(Runnable guard) {
    if (isAsync) {
      guard.run();
    } else {
      atAsync.add(guard);
    }
  }

  /** Lets this thread through, or no longer. The container must be running the request on it. */
  public void admit(boolean admits) {
    admitted = admits ? Thread.currentThread() : null;
  }

  boolean isEnding() {
    return isEnding && !isAdmitted();
  }

  public boolean isClosed() {
    return isClosed && !isAdmitted();
  }

  private boolean isAdmitted() {
    return Thread.currentThread().equals(admitted);
  }

  /** The container keeps its objects for this request until {@code call} has returned. */
  public <T extends @Nullable Object, E extends Throwable> T pass(
      Call<T, E> call, Call<T, E> ifClosed) throws E {
    if (!isAsync) {
      return call.run();
    } else if (!enter()) {
      return ifClosed.run();
    }
    try {
      return call.run();
    } finally {
      leave();
    }
  }

  private synchronized boolean enter() {
    return !isClosed() && inside.add(Thread.currentThread());
  }

  private void leave() {
    Runnable due;
    synchronized (this) {
      inside.remove(Thread.currentThread());
      if (isClosed) {
        notifyAll();
      }
      if (end == null || !inside.isEmpty()) {
        return;
      }
      due = end;
      end = null;
    }
    due.run();
  }

  /** Runs {@code ending} once no call is under way: now, or on the thread of the last one. */
  public void endWhenIdle(Runnable ending) {
    synchronized (this) {
      isEnding = true;
      if (!inside.isEmpty()) {
        end = ending;
        return;
      }
    }
    ending.run();
  }

  @Override
  public void onComplete(AsyncEvent event) {
    admit(false);
    closeIfFailed();
  }

  public synchronized void closeIfFailed() {
    isClosed = hasFailed.getAsBoolean();
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    try {
      while (isClosed
          && !inside.stream().allMatch(Thread.currentThread()::equals)
          && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void onTimeout(AsyncEvent event) {}

  @Override
  public void onError(AsyncEvent event) {}

  @Override
  public void onStartAsync(AsyncEvent event) {}

  static IOException refusal() {
    return new IOException(CLOSED);
  }

  static IllegalStateException uncheckedRefusal() {
    return new IllegalStateException(CLOSED);
  }

  static Exception refusalOf(Method method) {
    return doesIo(method) ? refusal() : uncheckedRefusal();
  }

  static boolean doesIo(Method method) {
    return List.of(method.getExceptionTypes()).contains(IOException.class);
  }

  /** Returns an object whose calls all {@link #pass}. */
  <T> T proxy(Class<T> type, Answer answer, Answer ifClosed) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            pass(
                    () -> Optional.ofNullable(answer.to(method, arguments)),
                    () -> Optional.ofNullable(ifClosed.to(method, arguments)))
                .orElse(null);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  static @Nullable Object invoke(Method method, Object target, Object @Nullable [] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
