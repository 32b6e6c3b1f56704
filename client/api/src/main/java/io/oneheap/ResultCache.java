package io.oneheap;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@linkplain Heap#cache cache} as a framework uses it, for results that can be worked out again.
 * So one that another version of its classes has made is a miss, and a body of {@link
 * Heap#atomically} locks no key before its end. Not for programs.
 */
public interface ResultCache {
  /** The map that {@link Heap#cache} returns is one. */
  interface Source {
    ResultCache results();
  }

  /** Keys with one {@code stored} form share an entry, but find only their own variant's result. */
  record Key(Object stored, String variant) {}

  /** Returns a view for one call of a cached method. It links the miss to a put on any thread. */
  ResultCache forCall();

  /** Returns whether an object can be part of a key's stored form. */
  boolean takesInKey(Object part);

  @Nullable Object get(Key key);

  /** Of the threads that miss at once outside atomic bodies, one loads. */
  Object get(Key key, Supplier<Object> loader);

  /**
   * Precedes a load that holds no lock. Returns what stores its result, unless that is outdated.
   */
  Consumer<Object> expect(Key key);

  void put(Key key, Object result);

  /** Returns the result that was there. This does keep the key's lock in an atomic body. */
  @Nullable Object putIfAbsent(Key key, Object result);

  /** Returns whether there was a result. */
  boolean evict(Key key);

  void clear();
}
