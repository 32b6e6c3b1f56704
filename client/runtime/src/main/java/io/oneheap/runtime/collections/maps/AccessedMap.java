package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Shared;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LinkedMap} as a program calls it. If the map keeps access order, each call that the JDK
 * counts as an access moves its key to the end, and so is a write.
 */
public final class AccessedMap<K extends @Nullable Object, V extends @Nullable Object>
    extends LinkedMap<K, V> {
  /** A slot that the header has to spare. It is true, or else null. */
  private static final int ACCESS_ORDER = 1;

  /** The same map, whose methods can call one another without counting as accesses. */
  private final LinkedMap<K, V> quiet;

  public AccessedMap(Contents contents) {
    this(new LinkedMap<>(contents, null, false));
  }

  private AccessedMap(LinkedMap<K, V> quiet) {
    super(quiet.contents, quiet.live, quiet.backwards);
    this.quiet = quiet;
  }

  public static @Nullable Object[] image(@Nullable Object[] pairs, boolean accessOrder) {
    @Nullable Object[] slots = LinkedMap.image(pairs);
    slots[ACCESS_ORDER] = accessOrder ? true : null;
    return slots;
  }

  public static boolean keepsAccessOrder(Slots version) {
    return version.get(ACCESS_ORDER) != null;
  }

  /** Returns the same map, for a read that does not count as an access. */
  public LinkedMap<K, V> quiet() {
    return quiet;
  }

  @Override
  public LinkedMap<K, V> turned() {
    return new AccessedMap<>(quiet.turned());
  }

  private @Nullable V accessed(@Nullable Object key, @Nullable V result) {
    if (keepsAccessOrder(contents.readShape()) && containsKey(key)) {
      Shared.writer("the order of a LinkedHashMap, which in access order even get changes");
      makeNewest(key);
    }
    return result;
  }

  /** For calls that count as an access only if they give a value. */
  private @Nullable V accessedIfPresent(K key, @Nullable V value) {
    return value == null ? null : accessed(key, value);
  }

  @Override
  public @Nullable V getOrDefault(@Nullable Object key, @Nullable V absent) {
    return accessed(key, quiet.getOrDefault(key, absent));
  }

  @Override
  public @Nullable V put(K key, V value) {
    return accessed(key, quiet.put(key, value));
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> source) {
    @Nullable Object[] pairs = pairs(source);
    putPairs(pairs);
    for (int i = 0; i < pairs.length; i += 2) {
      accessed(pairs[i], null);
    }
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    return accessed(key, quiet.putIfAbsent(key, value));
  }

  @Override
  public @Nullable V replace(K key, V value) {
    return accessed(key, quiet.replace(key, value));
  }

  @Override
  public boolean replace(K key, V expected, V value) {
    boolean replaced = quiet.replace(key, expected, value);
    if (replaced) {
      accessed(key, null);
    }
    return replaced;
  }

  @Override
  public boolean remove(@Nullable Object key, @Nullable Object value) {
    return quiet.remove(key, value);
  }

  @Override
  public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    return accessedIfPresent(key, quiet.computeIfAbsent(key, function));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends @Nullable V> function) {
    return accessedIfPresent(key, quiet.computeIfPresent(key, function));
  }

  @Override
  public @Nullable V compute(
      K key, BiFunction<? super K, ? super @Nullable V, ? extends @Nullable V> function) {
    return accessedIfPresent(key, quiet.compute(key, function));
  }

  @Override
  public @Nullable V merge(
      K key, V value, BiFunction<? super V, ? super V, ? extends @Nullable V> function) {
    return accessedIfPresent(key, quiet.merge(key, value, function));
  }

  @Override
  public void setValue(K key, V value) {
    quiet.setValue(key, value);
  }
}
