package io.oneheap.runtime.collections;

import io.oneheap.UnshareableException;
import io.oneheap.node.Handle;
import io.oneheap.node.Slots;
import io.oneheap.runtime.Kind;
import io.oneheap.runtime.Shared;
import java.lang.reflect.Constructor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JDK collection class, and the {@link Shell} that woven code creates in its place. */
public final class Substitute implements Kind {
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
          new Substitute(LinkedList.class, Storage.LINKED_LIST),
          new Substitute(ArrayDeque.class, Storage.DEQUE),
          new Substitute(CopyOnWriteArrayList.class, Storage.LOCKING_LIST),
          new Substitute(TreeMap.class, Storage.SORTED),
          new Substitute(TreeSet.class, Storage.SORTED_SET));

  /** A LinkedHashMap that is made this way may change on every read, so it stays the JDK's own. */
  private static final String ACCESS_ORDERED = "(IFZ)V";

  private static final double LOAD_FACTOR = 0.75;

  private final Class<?> plainType;
  private final Storage storage;
  private volatile @Nullable Constructor<?> emptyShell;

  private Substitute(Class<?> plainType, Storage storage) {
    this.plainType = plainType;
    this.storage = storage;
  }

  /**
   * Returns the internal name of the class to create in place of the one named, or null if there is
   * none. That class exists from then on.
   *
   * @param constructor the descriptor of the constructor that is called
   */
  public static @Nullable String shellFor(String internalName, String constructor) {
    Substitute substitute = internalName.startsWith("java/util/") ? named(internalName) : null;
    return substitute == null || constructor.equals(ACCESS_ORDERED)
        ? null
        : substitute.shellType().getName().replace('.', '/');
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
    return emptyShell().getDeclaringClass();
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
    return hasRemainder() || plainType == CopyOnWriteArrayList.class;
  }

  /** Returns a new, empty and unshared collection. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <T> T create() {
    return Contents.cast(Calls.construct(emptyShell()));
  }

  /** Returns a new hashed collection that holds {@code expected} entries without growing. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <T> T createFor(int expected) {
    if (expected < 0) {
      throw new IllegalArgumentException("Negative number of entries: " + expected);
    }
    try {
      int capacity = isConcurrent() ? expected : (int) Math.ceil(expected / LOAD_FACTOR);
      return Contents.cast(shellType().getConstructor(int.class).newInstance(capacity));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a shareable " + name(), e);
    }
  }

  private Constructor<?> emptyShell() {
    Constructor<?> made = emptyShell;
    return made != null ? made : generate();
  }

  private synchronized Constructor<?> generate() {
    if (emptyShell == null) {
      emptyShell = ShellGenerator.define(this);
    }
    return emptyShell;
  }

  Backing back(Handle handle) {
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
    Early.announce();
    return storage.values().apply((Shell) instance);
  }

  @Override
  public String step(int index) {
    boolean sorted = copySource() == SortedMap.class || copySource() == SortedSet.class;
    if (sorted && index == 0) {
      return ".comparator()";
    } else if (Map.class.isAssignableFrom(plainType)) {
      return index % 2 == (sorted ? 1 : 0) ? "[key]" : "[value]";
    }
    return Set.class.isAssignableFrom(plainType) ? "[element]" : Kind.super.step(index);
  }

  @Override
  public Slots image(Object instance, @Nullable Object[] values) {
    return Slots.of(storage.image().apply(values));
  }

  @Override
  public void shared(Object instance, Handle handle, @Nullable Object[] values) {
    if (hasRemainder()) {
      return;
    }
    Shell shell = (Shell) instance;
    boolean missedChange = !isImageOf(shell, values);
    shell.oneheapClearPlain();
    if (missedChange) {
      throw new UnshareableException(
          "One thread changed a "
              + name()
              + " while another was sharing it, and the change is lost. Share a collection before"
              + " other threads use it, or hold its lock while you share it.");
    }
  }

  @Override
  public boolean hasRemainder() {
    return this == CONCURRENT_MAP || this == CONCURRENT_SET;
  }

  @Override
  public void saveRemainder(Object instance) {
    Shell shell = (Shell) instance;
    ((Backing) Objects.requireNonNull(shell.oneheapBacking())).saveRemainder(shell);
    shell.oneheapClearPlain();
  }

  private boolean isImageOf(Shell shell, @Nullable Object[] values) {
    @Nullable Object[] now = storage.values().apply(shell);
    return now.length == values.length
        && IntStream.range(0, now.length).allMatch(i -> now[i] == Shared.decode(values[i]));
  }

  @Override
  public Object newShell(Slots version) {
    return create();
  }
}
