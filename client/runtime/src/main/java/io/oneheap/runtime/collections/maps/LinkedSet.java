package io.oneheap.runtime.collections.maps;

import org.jspecify.annotations.Nullable;

/** The keys of a {@link LinkedMap}, with the methods that SequencedSet has from Java 21 on. */
public final class LinkedSet<E extends @Nullable Object> extends SharedSet<E> {
  public final LinkedMap<E, Boolean> linked;

  public LinkedSet(LinkedMap<E, Boolean> map) {
    super(map);
    linked = map;
  }

  public void addFirst(E element) {
    linked.putFirst(element, true);
  }

  public void addLast(E element) {
    linked.putLast(element, true);
  }

  public E getFirst() {
    return SlotMap.requireKey(linked.firstEntry());
  }

  public E getLast() {
    return SlotMap.requireKey(linked.lastEntry());
  }

  public E removeFirst() {
    return SlotMap.requireKey(linked.pollFirstEntry());
  }

  public E removeLast() {
    return SlotMap.requireKey(linked.pollLastEntry());
  }
}
