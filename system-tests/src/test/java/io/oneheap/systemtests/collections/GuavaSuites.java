package io.oneheap.systemtests.collections;

import com.google.common.collect.testing.ConcurrentMapTestSuiteBuilder;
import com.google.common.collect.testing.FeatureSpecificTestSuiteBuilder;
import com.google.common.collect.testing.ListTestSuiteBuilder;
import com.google.common.collect.testing.MapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableMapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableSetTestSuiteBuilder;
import com.google.common.collect.testing.QueueTestSuiteBuilder;
import com.google.common.collect.testing.SetTestSuiteBuilder;
import com.google.common.collect.testing.TestStringListGenerator;
import com.google.common.collect.testing.TestStringMapGenerator;
import com.google.common.collect.testing.TestStringQueueGenerator;
import com.google.common.collect.testing.TestStringSetGenerator;
import com.google.common.collect.testing.TestStringSortedMapGenerator;
import com.google.common.collect.testing.TestStringSortedSetGenerator;
import com.google.common.collect.testing.features.CollectionFeature;
import com.google.common.collect.testing.features.CollectionSize;
import com.google.common.collect.testing.features.Feature;
import com.google.common.collect.testing.features.ListFeature;
import com.google.common.collect.testing.features.MapFeature;
import com.google.common.collect.testing.testers.CollectionAddAllTester;
import com.google.common.collect.testing.testers.CollectionAddTester;
import com.google.common.collect.testing.testers.CollectionSpliteratorTester;
import com.google.common.collect.testing.testers.ListListIteratorTester;
import com.google.common.collect.testing.testers.ListSubListTester;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import junit.framework.Test;
import junit.framework.TestSuite;

/** guava-testlib's suites, with the features that it claims for the JDK's own classes. */
final class GuavaSuites {
  /** A ConcurrentHashMap's entry set can be added to, which these tests of any map forbid. */
  private static final List<Method> ENTRY_SET_CANNOT_ADD =
      List.of(
          CollectionAddTester.getAddUnsupportedNotPresentMethod(),
          CollectionAddAllTester.getAddAllUnsupportedNonePresentMethod(),
          CollectionAddAllTester.getAddAllUnsupportedSomePresentMethod());

  private static final List<Feature<?>> COPY_ON_WRITE =
      List.of(
          ListFeature.SUPPORTS_ADD_WITH_INDEX,
          ListFeature.SUPPORTS_REMOVE_WITH_INDEX,
          ListFeature.SUPPORTS_SET,
          CollectionFeature.ALLOWS_NULL_VALUES);

  /** What guava-testlib leaves out for the JDK's own CopyOnWriteArrayList. */
  private static final List<Method> ITERATES_A_SNAPSHOT =
      List.of(
          ListSubListTester.getSubListOriginalListSetAffectsSubListMethod(),
          ListSubListTester.getSubListOriginalListSetAffectsSubListLargeListMethod(),
          ListSubListTester.getSubListSubListRemoveAffectsOriginalLargeListMethod(),
          ListListIteratorTester.getListIteratorFullyModifiableMethod(),
          CollectionSpliteratorTester.getSpliteratorNotImmutableCollectionAllowsAddMethod(),
          CollectionSpliteratorTester.getSpliteratorNotImmutableCollectionAllowsRemoveMethod());

  private final Species species;
  private final Consumer<Object> whenFilled;

  GuavaSuites(Species species, Consumer<Object> whenFilled) {
    this.species = species;
    this.whenFilled = whenFilled;
  }

  List<Test> tests() {
    List<Test> tests = new ArrayList<>();
    flatten(builder().named(species.name()).withFeatures(features()).createTestSuite(), tests);
    return tests;
  }

  private static void flatten(Test test, List<Test> into) {
    if (test instanceof TestSuite suite) {
      Collections.list(suite.tests()).forEach(part -> flatten(part, into));
    } else {
      into.add(test);
    }
  }

  private List<Feature<?>> features() {
    List<Feature<?>> features = new ArrayList<>();
    boolean isMap = species.create() instanceof Map;
    features.add(CollectionSize.ANY);
    features.add(CollectionFeature.SERIALIZABLE);
    if (species == Species.COPY_ON_WRITE_LIST) {
      features.addAll(COPY_ON_WRITE);
      return features;
    }
    features.add(CollectionFeature.SUPPORTS_ITERATOR_REMOVE);
    features.add(isMap ? MapFeature.GENERAL_PURPOSE : CollectionFeature.GENERAL_PURPOSE);
    if (species.create() instanceof List) {
      features.add(ListFeature.GENERAL_PURPOSE);
    }
    if (species.isOrdered()) {
      features.add(CollectionFeature.KNOWN_ORDER);
    }
    if (!species.isConcurrent() && species != Species.ARRAY_DEQUE) {
      features.add(MapFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION);
      features.add(CollectionFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION);
    }
    if (species.allowsNull()) {
      features.add(isMap ? MapFeature.ALLOWS_NULL_KEYS : CollectionFeature.ALLOWS_NULL_VALUES);
      features.add(MapFeature.ALLOWS_ANY_NULL_QUERIES);
    }
    if (isMap && !species.isConcurrent()) {
      features.add(MapFeature.ALLOWS_NULL_VALUES);
    }
    return features;
  }

  private FeatureSpecificTestSuiteBuilder<?, ?> builder() {
    return switch (species) {
      case COPY_ON_WRITE_LIST ->
          ListTestSuiteBuilder.using(new Lists()).suppressing(ITERATES_A_SNAPSHOT);
      case ARRAY_LIST, LINKED_LIST, SYNCHRONIZED_LIST -> ListTestSuiteBuilder.using(new Lists());
      case ARRAY_DEQUE -> QueueTestSuiteBuilder.using(new Queues());
      case HASH_SET, LINKED_HASH_SET, KEY_SET -> SetTestSuiteBuilder.using(new Sets());
      case TREE_SET, SYNCHRONIZED_TREE_SET -> NavigableSetTestSuiteBuilder.using(new SortedSets());
      case HASH_MAP, LINKED_HASH_MAP, SYNCHRONIZED_MAP -> MapTestSuiteBuilder.using(new Maps());
      case TREE_MAP -> NavigableMapTestSuiteBuilder.using(new SortedMaps());
      case CONCURRENT_HASH_MAP ->
          ConcurrentMapTestSuiteBuilder.using(new Maps()).suppressing(ENTRY_SET_CANNOT_ADD);
    };
  }

  private <C extends Collection<String>> C filled(String[] elements) {
    C collection = species.create();
    Collections.addAll(collection, elements);
    whenFilled.accept(collection);
    return collection;
  }

  private <M extends Map<String, String>> M filled(Map.Entry<String, String>[] entries) {
    M map = species.create();
    for (Map.Entry<String, String> entry : entries) {
      map.put(entry.getKey(), entry.getValue());
    }
    whenFilled.accept(map);
    return map;
  }

  private final class Lists extends TestStringListGenerator {
    @Override
    protected List<String> create(String[] elements) {
      return filled(elements);
    }
  }

  private final class Queues extends TestStringQueueGenerator {
    @Override
    protected Queue<String> create(String[] elements) {
      return filled(elements);
    }
  }

  private final class Sets extends TestStringSetGenerator {
    @Override
    protected Set<String> create(String[] elements) {
      return filled(elements);
    }
  }

  private final class SortedSets extends TestStringSortedSetGenerator {
    @Override
    protected SortedSet<String> create(String[] elements) {
      return filled(elements);
    }
  }

  private final class Maps extends TestStringMapGenerator {
    @Override
    protected Map<String, String> create(Map.Entry<String, String>[] entries) {
      return filled(entries);
    }
  }

  private final class SortedMaps extends TestStringSortedMapGenerator {
    @Override
    protected SortedMap<String, String> create(Map.Entry<String, String>[] entries) {
      return filled(entries);
    }
  }
}
