package io.oneheap.systemtests.collections;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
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
  CONCURRENT_HASH_MAP(ConcurrentHashMap::new);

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

  boolean isSorted() {
    return this == TREE_SET || this == TREE_MAP;
  }

  boolean isOrdered() {
    return !isConcurrent() && this != HASH_SET && this != HASH_MAP;
  }

  boolean allowsNull() {
    return !isConcurrent() && !isSorted() && this != ARRAY_DEQUE;
  }
}
