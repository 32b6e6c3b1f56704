package io.oneheap.admin.inspect;

import io.oneheap.protocol.BucketLayout;

/** How nodes lay out an object's slots: a header, and then entries of equal length. */
public enum Shape {
  FIELDS(0, 1),
  /** An array or a list. Whatever has no other shape is shown so too. */
  SEQUENCE(0, 1),
  PRIORITY_QUEUE(1, 1),
  SORTED(1, 2),
  HASHED(1, 3),
  LINKED(5, 5),
  /** One bucket of a concurrent map or set. */
  BUCKET(0, BucketLayout.ENTRY_SLOTS);

  public final int headerSlots;
  public final int entrySlots;

  Shape(int headerSlots, int entrySlots) {
    this.headerSlots = headerSlots;
    this.entrySlots = entrySlots;
  }

  /** Returns the shape of a class that has no named fields. */
  static Shape of(String type) {
    return switch (type) {
      case "java.util.HashMap", "java.util.HashSet" -> HASHED;
      case "java.util.LinkedHashMap", "java.util.LinkedHashSet" -> LINKED;
      case "java.util.TreeMap",
          "java.util.TreeSet",
          "java.util.EnumMap",
          "java.util.EnumSet",
          "java.util.concurrent.ConcurrentSkipListMap",
          "java.util.concurrent.ConcurrentSkipListSet" ->
          SORTED;
      case "java.util.PriorityQueue" -> PRIORITY_QUEUE;
      case "java.util.concurrent.ConcurrentHashMap",
          "io.oneheap.runtime.collections.ConcurrentKeySet" ->
          BUCKET;
      default -> SEQUENCE;
    };
  }

  /** Tells whether entries are found by a stored key, and not by their place. */
  public boolean hasKeys() {
    return entrySlots > 1;
  }

  /** Returns where the key is within an entry. */
  public int keyOffset() {
    return this == BUCKET ? BucketLayout.KEY : 0;
  }

  public int valueOffset() {
    return hasKeys() ? keyOffset() + 1 : 0;
  }
}
