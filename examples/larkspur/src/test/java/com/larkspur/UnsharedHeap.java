package com.larkspur;

import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets the example run in one JVM, with no agent and no servers. */
public final class UnsharedHeap implements Heap {
  @Override
  public <T> T root(String name, Supplier<? extends T> initial) {
    return initial.get();
  }

  @Override
  public boolean removeRoot(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> T snapshot(Supplier<T> body) {
    return body.get();
  }

  @Override
  public <T> T atomically(Collection<?> locks, Supplier<T> body) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> T atomically(Collection<?> locks, Duration limit, Supplier<T> body) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Lock lock(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ScheduledExecutorService executor(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <K, V> ConcurrentMap<K, V> cache(String name, Duration life, long maxEntries) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Semaphore permits(String name, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public AutoCloseable watch(Object shared, Runnable changed) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long fencingToken(Object shared) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> void registerValue(
      Class<T> type, Function<? super T, String> toText, Function<String, ? extends T> fromText) {
    throw new UnsupportedOperationException();
  }

  @Override
  public NodeStatistics statistics() {
    throw new UnsupportedOperationException();
  }
}
