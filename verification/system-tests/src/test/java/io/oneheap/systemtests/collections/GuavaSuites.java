package io.oneheap.systemtests.collections;

import com.google.common.collect.testing.ConcurrentMapTestSuiteBuilder;
import com.google.common.collect.testing.FeatureSpecificTestSuiteBuilder;
import com.google.common.collect.testing.Helpers;
import com.google.common.collect.testing.ListTestSuiteBuilder;
import com.google.common.collect.testing.MapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableMapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableSetTestSuiteBuilder;
import com.google.common.collect.testing.QueueTestSuiteBuilder;
import com.google.common.collect.testing.SampleElements;
import com.google.common.collect.testing.SetTestSuiteBuilder;
import com.google.common.collect.testing.TestMapGenerator;
import com.google.common.collect.testing.TestSetGenerator;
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
import com.google.common.collect.testing.testers.MapEntrySetTester;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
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

  /** The JDK's ConcurrentSkipListMap fails these too. */
  private static final List<Method> ENTRIES_ARE_COPIES =
      List.of(
          MapEntrySetTester.getSetValueMethod(),
          Helpers.getMethod(MapEntrySetTester.class, "testIteratorSetValueAndRemove"),
          MapEntrySetTester.getSetValueWithNullValuesAbsentMethod(),
          MapEntrySetTester.getSetValueWithNullValuesPresentMethod());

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
    if (species == Species.COPY_ON_WRITE_SET) {
      features.addAll(
          List.of(
              CollectionFeature.SUPPORTS_ADD,
              CollectionFeature.SUPPORTS_REMOVE,
              CollectionFeature.ALLOWS_NULL_VALUES,
              CollectionFeature.KNOWN_ORDER));
      return features;
    }
    features.add(CollectionFeature.SUPPORTS_ITERATOR_REMOVE);
    features.add(isMap ? MapFeature.GENERAL_PURPOSE : CollectionFeature.GENERAL_PURPOSE);
    if (species.create() instanceof List) {
      features.add(ListFeature.GENERAL_PURPOSE);
    }
    if (species.isOfConstants()) {
      features.add(isMap ? MapFeature.RESTRICTS_KEYS : CollectionFeature.RESTRICTS_ELEMENTS);
    }
    if (species.isOrdered()
        && !species.isSkipList()
        && species != Species.PRIORITY_QUEUE
        && species != Species.ACCESS_ORDERED_MAP) {
      features.add(CollectionFeature.KNOWN_ORDER);
    }
    if (!species.isConcurrent()
        && !species.isSkipList()
        && !species.isOfConstants()
        && species != Species.ARRAY_DEQUE) {
      features.add(MapFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION);
      features.add(CollectionFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION);
    }
    if (species.allowsNull()) {
      features.add(isMap ? MapFeature.ALLOWS_NULL_KEYS : CollectionFeature.ALLOWS_NULL_VALUES);
      features.add(MapFeature.ALLOWS_ANY_NULL_QUERIES);
    }
    if (isMap && !species.isConcurrent() && !species.isSkipList()) {
      features.add(MapFeature.ALLOWS_NULL_VALUES);
    }
    return features;
  }

  private FeatureSpecificTestSuiteBuilder<?, ?> builder() {
    return switch (species) {
      case COPY_ON_WRITE_LIST ->
          ListTestSuiteBuilder.using(new Lists()).suppressing(ITERATES_A_SNAPSHOT);
      case ARRAY_LIST, LINKED_LIST, SYNCHRONIZED_LIST -> ListTestSuiteBuilder.using(new Lists());
      case ARRAY_DEQUE, PRIORITY_QUEUE -> QueueTestSuiteBuilder.using(new Queues());
      case COPY_ON_WRITE_SET ->
          SetTestSuiteBuilder.using(new Sets()).suppressing(ITERATES_A_SNAPSHOT);
      // The suites for ranges would wait for the disks too long. SkipListRangesIT has those.
      case SKIP_LIST_MAP ->
          ConcurrentMapTestSuiteBuilder.using(new Maps()).suppressing(ENTRIES_ARE_COPIES);
      case HASH_SET, LINKED_HASH_SET, KEY_SET, SKIP_LIST_SET ->
          SetTestSuiteBuilder.using(new Sets());
      case TREE_SET, SYNCHRONIZED_TREE_SET -> NavigableSetTestSuiteBuilder.using(new SortedSets());
      case ENUM_SET, LARGE_ENUM_SET -> SetTestSuiteBuilder.using(new EnumSets());
      case ENUM_MAP -> MapTestSuiteBuilder.using(new EnumMaps());
      case BIT_SET -> throw new IllegalArgumentException("A BitSet is not a collection");
      case HASH_MAP, LINKED_HASH_MAP, ACCESS_ORDERED_MAP, SYNCHRONIZED_MAP ->
          MapTestSuiteBuilder.using(new Maps());
      case TREE_MAP -> NavigableMapTestSuiteBuilder.using(new SortedMaps());
      case CONCURRENT_HASH_MAP ->
          ConcurrentMapTestSuiteBuilder.using(new Maps()).suppressing(ENTRY_SET_CANNOT_ADD);
    };
  }

  private <E, C extends Collection<E>> C filled(E[] elements) {
    C collection = species.create();
    Collections.addAll(collection, elements);
    whenFilled.accept(collection);
    return collection;
  }

  private <K, M extends Map<K, String>> M filledMap(Map.Entry<K, String>[] entries) {
    M map = species.create();
    for (Map.Entry<K, String> entry : entries) {
      map.put(entry.getKey(), entry.getValue());
    }
    whenFilled.accept(map);
    return map;
  }

  private <E> SampleElements<E> samples(IntFunction<E> sample) {
    return new SampleElements<>(
        sample.apply(1), sample.apply(0), sample.apply(9), sample.apply(3), sample.apply(7));
  }

  private static <E> List<E> byOrdinal(List<E> elements, Function<E, Object> constant) {
    return elements.stream()
        .sorted(Comparator.comparingInt(each -> ((Enum<?>) constant.apply(each)).ordinal()))
        .toList();
  }

  /** guava-testlib's own enum is outside the woven packages. */
  private final class EnumSets implements TestSetGenerator<Object> {
    @Override
    public SampleElements<Object> samples() {
      return GuavaSuites.this.samples(species::element);
    }

    @Override
    public Set<Object> create(Object... elements) {
      return filled(elements);
    }

    @Override
    public Object[] createArray(int length) {
      return (Object[]) Array.newInstance(species.element(0).getClass(), length);
    }

    @Override
    public Iterable<Object> order(List<Object> insertionOrder) {
      return byOrdinal(insertionOrder, each -> each);
    }
  }

  @SuppressWarnings("unchecked")
  private final class EnumMaps implements TestMapGenerator<Object, String> {
    @Override
    public SampleElements<Map.Entry<Object, String>> samples() {
      return GuavaSuites.this.samples(
          number -> Helpers.mapEntry(species.element(number), "value " + number));
    }

    @Override
    public Map<Object, String> create(Object... entries) {
      return filledMap(Arrays.asList(entries).toArray(createArray(0)));
    }

    @Override
    public Map.Entry<Object, String>[] createArray(int length) {
      return (Map.Entry<Object, String>[]) new Map.Entry<?, ?>[length];
    }

    @Override
    public Object[] createKeyArray(int length) {
      return new EnumSets().createArray(length);
    }

    @Override
    public String[] createValueArray(int length) {
      return new String[length];
    }

    @Override
    public Iterable<Map.Entry<Object, String>> order(
        List<Map.Entry<Object, String>> insertionOrder) {
      return byOrdinal(insertionOrder, Map.Entry::getKey);
    }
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
      return filledMap(entries);
    }
  }

  private final class SortedMaps extends TestStringSortedMapGenerator {
    @Override
    protected SortedMap<String, String> create(Map.Entry<String, String>[] entries) {
      return filledMap(entries);
    }
  }
}
