package io.oneheap.runtime.calls;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * What the application's subclasses of the JDK's queues call where several items pass at once. Not
 * for programs.
 */
public final class QueueHooks {
  private QueueHooks() {}

  /** Precedes {@code addAll}. */
  public static void putAll(Object queue, @Nullable Collection<?> items) {
    if (items != null) {
      items.forEach(item -> TaskHooks.put(queue, item));
    }
  }

  /** Returns the target for {@code drainTo}, which only adds to it. It refuses a bad one itself. */
  public static @Nullable Collection<Object> draining(
      Object queue, @Nullable Collection<Object> target) {
    if (target == null || target == queue) {
      return target;
    }
    return new AbstractCollection<>() {
      @Override
      public boolean add(Object item) {
        TaskHooks.take(item, queue);
        return target.add(item);
      }

      @Override
      public Iterator<Object> iterator() {
        return target.iterator();
      }

      @Override
      public int size() {
        return target.size();
      }
    };
  }

  /** Follows {@code toArray}. */
  public static void receiveAll(@Nullable Object[] items) {
    for (Object item : items) {
      TaskHooks.receive(item);
    }
  }

  /** Returns the iterator to give the program. */
  public static Iterator<Object> receiving(Iterator<Object> items) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return items.hasNext();
      }

      @Override
      public Object next() {
        Object item = items.next();
        TaskHooks.receive(item);
        return item;
      }

      @Override
      public void remove() {
        items.remove();
      }
    };
  }
}
