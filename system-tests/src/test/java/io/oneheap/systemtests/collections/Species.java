package io.oneheap.systemtests.collections;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Each collection that can be shared. On a node these make substitutes, and here the JDK's own. */
enum Species {
  ARRAY_LIST(ArrayList::new),
  LINKED_LIST(LinkedList::new),
  ARRAY_DEQUE(ArrayDeque::new),
  HASH_SET(HashSet::new),
  LINKED_HASH_SET(LinkedHashSet::new),
  TREE_SET(TreeSet::new),
  KEY_SET(ConcurrentHashMap::newKeySet),
  HASH_MAP(HashMap::new),
  LINKED_HASH_MAP(LinkedHashMap::new),
  TREE_MAP(TreeMap::new),
  CONCURRENT_HASH_MAP(ConcurrentHashMap::new),
  COPY_ON_WRITE_LIST(CopyOnWriteArrayList::new),
  SYNCHRONIZED_LIST(() -> Collections.synchronizedList(new ArrayList<>())),
  SYNCHRONIZED_MAP(() -> Collections.synchronizedMap(new LinkedHashMap<>())),
  SYNCHRONIZED_TREE_SET(() -> Collections.synchronizedNavigableSet(new TreeSet<>()));

  private final Supplier<Object> maker;

  Species(Supplier<Object> maker) {
    this.maker = maker;
  }

  @SuppressWarnings("unchecked")
  <T> T create() {
    return (T) maker.get();
  }

  boolean isConcurrent() {
    return this == KEY_SET || this == CONCURRENT_HASH_MAP;
  }

  /** Tells whether a write waits to be saved even while the thread holds some other lock. */
  boolean savesEachWrite() {
    return isConcurrent() || this == COPY_ON_WRITE_LIST || name().startsWith("SYNCHRONIZED");
  }

  boolean isSorted() {
    return name().contains("TREE");
  }

  boolean isOrdered() {
    return !isConcurrent() && this != HASH_SET && this != HASH_MAP;
  }

  boolean allowsNull() {
    return !isConcurrent() && !isSorted() && this != ARRAY_DEQUE;
  }
}
