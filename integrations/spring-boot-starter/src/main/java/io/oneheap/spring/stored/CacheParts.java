package io.oneheap.spring.stored;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What Spring's caches store in place of what the heap cannot. */
public enum CacheParts {
  NULL,
  /** Begins the list that stands for no argument, or for several. */
  ARGUMENTS,
  /** Begins the list that stands for an array in a key. */
  ARRAY;

  /** A list, set or map that a library has made cannot be shared, but one that is made here can. */
  public static Object shareable(Object result) {
    Class<?> type = result.getClass();
    if (type == ArrayList.class) {
      return new ArrayList<>((List<?>) result);
    } else if (type == HashSet.class || type == LinkedHashSet.class) {
      return new LinkedHashSet<>((Set<?>) result);
    } else if (type == HashMap.class || type == LinkedHashMap.class) {
      return new LinkedHashMap<>((Map<?, ?>) result);
    }
    return result;
  }
}
