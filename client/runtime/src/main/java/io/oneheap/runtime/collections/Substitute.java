package io.oneheap.runtime.collections;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.spi.Kind;
import java.lang.reflect.Constructor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JDK collection class, and the {@link Shell} that woven code creates in its place. */
public final class Substitute implements Kind, Backing.Factory {
  static final Substitute ARRAY_LIST = new Substitute(ArrayList.class, Storage.LIST);
  static final Substitute HASH_MAP = new Substitute(HashMap.class, Storage.HASHED);
  static final Substitute HASH_SET = new Substitute(HashSet.class, Storage.HASHED_SET);
  static final Substitute LINKED_MAP = new Substitute(LinkedHashMap.class, Storage.LINKED);
  static final Substitute LINKED_SET = new Substitute(LinkedHashSet.class, Storage.LINKED_SET);
  static final Substitute CONCURRENT_MAP = new Substitute(ConcurrentHashMap.class, Storage.BUCKETS);
  static final Substitute CONCURRENT_SET =
      new Substitute(ConcurrentKeySet.class, Storage.BUCKET_SET);

  static final List<Substitute> ALL =
      List.of(
          ARRAY_LIST,
          HASH_MAP,
          HASH_SET,
          LINKED_MAP,
          LINKED_SET,
          CONCURRENT_MAP,
          CONCURRENT_SET,
          new Substitute(EnumMap.class, Storage.BY_CONSTANT),
          new Substitute(PriorityQueue.class, Storage.HEAP),
          new Substitute(LinkedList.class, Storage.LINKED_LIST),
          new Substitute(ArrayDeque.class, Storage.DEQUE),
          new Substitute(CopyOnWriteArrayList.class, Storage.LOCKING_LIST),
          new Substitute(CopyOnWriteArraySet.class, Storage.LOCKING_SET),
          new Substitute(ConcurrentSkipListMap.class, Storage.LOCKING_SORTED),
          new Substitute(ConcurrentSkipListSet.class, Storage.LOCKING_SORTED_SET),
          new Substitute(TreeMap.class, Storage.SORTED),
          new Substitute(TreeSet.class, Storage.SORTED_SET));

  private static final double LOAD_FACTOR = 0.75;

  private final Class<?> plainType;
  private final Storage storage;
  private volatile @Nullable Class<?> shellType;
  private volatile @Nullable Constructor<?> emptyShell;

  private Substitute(Class<?> plainType, Storage storage) {
    this.plainType = plainType;
    this.storage = storage;
  }

  /**
   * Returns the internal name of the class to create in place of the one named, or null if there is
   * none. That class exists from then on.
   */
  public static @Nullable String shellFor(String internalName) {
    Substitute substitute = internalName.startsWith("java/util/") ? named(internalName) : null;
    return substitute == null ? null : substitute.shellType().getName().replace('.', '/');
  }

  public static Class<?> shellTypeOf(Class<?> plainType) {
    return Objects.requireNonNull(named(plainType.getName())).shellType();
  }

  /** Takes a binary or an internal class name. */
  static @Nullable Substitute named(String name) {
    String binaryName = name.replace('/', '.');
    return ALL.stream().filter(each -> each.name().equals(binaryName)).findAny().orElse(null);
  }

  Class<?> plainType() {
    return plainType;
  }

  Class<?> backingType() {
    return storage.backingType();
  }

  Class<?> shellType() {
    Class<?> made = shellType;
    return made != null ? made : generate();
  }

  /** Returns the parameter type of the constructor that copies a collection of this class. */
  Class<?> copySource() {
    return Stream.<Class<?>>of(SortedMap.class, SortedSet.class, Map.class)
        .filter(type -> type.isAssignableFrom(plainType))
        .findFirst()
        .orElse(Collection.class);
  }

  /** Returns whether threads may use a plain one with no lock, and so race with its sharing. */
  boolean isConcurrent() {
    return hasPendingEntries() || plainType.getPackageName().equals("java.util.concurrent");
  }

  /** Returns a new, empty and unshared collection. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <T> T create() {
    Constructor<?> constructor = emptyShell;
    if (constructor == null) {
      constructor = ReflectiveCalls.constructor(shellType());
      emptyShell = constructor;
    }
    return Contents.cast(ReflectiveCalls.construct(constructor));
  }

  /** Returns a new hashed collection that holds {@code expected} entries without growing. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <T> T createFor(int expected) {
    if (expected < 0) {
      throw new IllegalArgumentException("Negative number of entries: " + expected);
    }
    int capacity = isConcurrent() ? expected : (int) Math.ceil(expected / LOAD_FACTOR);
    return Contents.cast(
        ReflectiveCalls.construct(ReflectiveCalls.constructor(shellType(), int.class), capacity));
  }

  private synchronized Class<?> generate() {
    if (shellType == null) {
      shellType = ShellGenerator.define(this);
    }
    return shellType;
  }

  private void watchPeers() {
    if (plainType == EnumMap.class || plainType == PriorityQueue.class) {
      JdkCollectionHooks.watch(plainType);
    }
  }

  @Override
  public Backing back(Handle handle) {
    return storage.back().apply(new Contents(handle, name()));
  }

  @Override
  public String name() {
    return plainType.getName();
  }

  @Override
  public @Nullable Object[] contents(Object instance) {
    if (((Shell) instance).oneheapHasUnguardedView()) {
      throw new UnshareableException(
          "This ConcurrentHashMap has given out a KeySetView, which would not follow it into the"
              + " heap. Call keySet() with no argument, and declare the result as a Set.");
    }
    watchPeers();
    Early.announce();
    return storage.values().apply((Shell) instance);
  }

  @Override
  public String step(int index) {
    boolean sorted = copySource() == SortedMap.class || copySource() == SortedSet.class;
    if ((sorted || plainType == PriorityQueue.class) && index == 0) {
      return ".comparator()";
    } else if (Map.class.isAssignableFrom(plainType)) {
      return index % 2 == (sorted || plainType == EnumMap.class ? 1 : 0) ? "[key]" : "[value]";
    }
    return Set.class.isAssignableFrom(plainType) ? "[element]" : Kind.super.step(index);
  }

  @Override
  public Slots image(Object instance, @Nullable Object[] values) {
    return Slots.of(storage.image().apply((Shell) instance, values));
  }

  @Override
  public void shared(Object instance, Handle handle, @Nullable Object[] values) {
    if (hasPendingEntries()) {
      return;
    }
    Shell shell = (Shell) instance;
    @Nullable Object[] now = storage.values().apply(shell);
    shell.oneheapClearPlain();
    Early.requireUnchanged(name(), now, values);
  }

  @Override
  public boolean hasPendingEntries() {
    return this == CONCURRENT_MAP || this == CONCURRENT_SET;
  }

  @Override
  public void savePendingEntries(Object instance) {
    Shell shell = (Shell) instance;
    ((Backing) Objects.requireNonNull(shell.oneheapBacking())).savePendingEntries(shell);
    shell.oneheapClearPlain();
  }

  @Override
  public Object newShell(Slots version) {
    watchPeers();
    return Blanks.shellFor(this, version);
  }
}
