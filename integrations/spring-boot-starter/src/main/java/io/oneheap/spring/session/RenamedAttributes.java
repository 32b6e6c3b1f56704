package io.oneheap.spring.session;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A session's attributes, of which some are stored under the earlier names that {@link BeanNames}
 * gives. Like the stored map, it loads no value in {@code putAll} or for its key set.
 */
final class RenamedAttributes extends AbstractMap<String, Object> {
  private final Map<String, Object> stored;
  private final Map<String, List<String>> storedNames;

  RenamedAttributes(Map<String, Object> stored, Map<String, List<String>> storedNames) {
    this.stored = stored;
    this.storedNames = storedNames;
  }

  private List<String> possibleNames(Object name) {
    return storedNames.getOrDefault(name, List.of((String) name));
  }

  private String storedName(Object name) {
    List<String> names = possibleNames(name);
    return names.size() == 1
        ? names.get(0)
        : names.stream().filter(stored::containsKey).findFirst().orElse(names.get(0));
  }

  private String nameToday(String storedName) {
    return storedNames.entrySet().stream()
        .filter(each -> each.getValue().contains(storedName))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(storedName);
  }

  @Override
  public @Nullable Object get(@Nullable Object name) {
    return name == null ? null : stored.get(storedName(name));
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return name != null && stored.containsKey(storedName(name));
  }

  @Override
  public @Nullable Object put(String name, Object value) {
    return stored.put(storedName(name), value);
  }

  @Override
  public void putAll(Map<? extends String, ?> added) {
    added.forEach((name, value) -> stored.putAll(Map.of(storedName(name), value)));
  }

  @Override
  public Set<String> keySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<String> iterator() {
        return namesToday().iterator();
      }

      @Override
      public int size() {
        return namesToday().size();
      }

      @Override
      public boolean remove(@Nullable Object name) {
        boolean had = false;
        for (String each : name == null ? List.<String>of() : possibleNames(name)) {
          had |= stored.keySet().remove(each);
        }
        return had;
      }
    };
  }

  private List<String> namesToday() {
    return stored.keySet().stream().map(this::nameToday).distinct().toList();
  }

  @Override
  public Set<Map.Entry<String, Object>> entrySet() {
    return namesToday().stream()
        .collect(Collectors.toUnmodifiableMap(name -> name, name -> stored.get(storedName(name))))
        .entrySet();
  }
}
