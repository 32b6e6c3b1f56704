package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Calls every public method that the node's JDK gives a collection, on a shared one and on the
 * JDK's own. So a method that a later JDK adds is checked with no change here.
 */
class EveryMethodIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.MATCH_NONE,
      names = {"KEY_SET", "SYNCHRONIZED_.*"})
  void eachDoesWhatTheJdksDoesOrIsKnownToRefuse(Species species) {
    node.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, species.name());
          Class<?> jdkClass = species.jdkClass();
          Set<String> refused = new TreeSet<>();
          for (Method method : instanceMethods(jdkClass)) {
            String expected = outcome(species, fill(species, plain(species, jdkClass)), method);
            assertThat(outcome(species, fill(species, species.create()), method))
                .as("%s, unshared", method)
                .isEqualTo(expected);
            synchronized (shelf) {
              String actual =
                  outcome(species, shelf.share(fill(species, species.create())), method);
              if (actual.contains(UnshareableException.class.getName())) {
                refused.add(method.getName());
              } else {
                assertThat(actual).as("%s, shared", method).isEqualTo(expected);
              }
            }
          }
          assertThat(refused)
              .isSubsetOf(species == Species.CONCURRENT_HASH_MAP ? Set.of("keySet") : Set.of());
        });
  }

  /** Views of views, and their own methods, which no other test reaches on Java 17. */
  @ParameterizedTest
  @EnumSource(
      names = {"LINKED_HASH_MAP", "LINKED_HASH_SET", "ACCESS_ORDERED_MAP", "COPY_ON_WRITE_LIST"})
  @Tag("newer-java")
  void sequencedViewsDoWhatTheJdksDo(Species species) {
    Assumptions.assumeTrue(node.call(heap -> Runtime.version().feature()) >= 21);
    node.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, species.name());
          Class<?> jdkClass = species.jdkClass();
          List<List<Method>> paths = pathsToViews(jdkClass, 3);
          assertThat(paths).hasSizeGreaterThan(2);
          synchronized (shelf) {
            for (List<Method> path : paths) {
              for (Method method : instanceMethods(path.get(path.size() - 1).getReturnType())) {
                if (method.equals(Collection.class.getMethod("hashCode"))) {
                  continue; // A map's values hash by identity.
                }
                if (path.toString().contains("EntrySet") && method.getName().startsWith("add")) {
                  continue; // The sample argument is not an entry.
                }
                Object plain = fill(species, plain(species, jdkClass));
                String expected = outcome(species, follow(plain, path), method) + plain;
                Object shared = fill(species, species.create());
                Object early = follow(shared, path);
                shelf.share(shared);
                assertThat(outcome(species, early, method) + shared)
                    .as("%s, %s", path, method)
                    .isEqualTo(expected);
              }
            }
          }
        });
  }

  private static List<List<Method>> pathsToViews(Class<?> type, int depth) {
    List<List<Method>> paths = new ArrayList<>();
    for (Method step : depth == 0 ? List.<Method>of() : instanceMethods(type)) {
      if (step.getName().matches("reversed|sequenced.*") && !step.isBridge()) {
        paths.add(List.of(step));
        for (List<Method> rest : pathsToViews(step.getReturnType(), depth - 1)) {
          paths.add(Stream.concat(Stream.of(step), rest.stream()).toList());
        }
      }
    }
    return paths;
  }

  private static Object follow(Object collection, List<Method> path)
      throws ReflectiveOperationException {
    Object view = collection;
    for (Method step : path) {
      view = step.invoke(view);
    }
    return view;
  }

  private static List<Method> instanceMethods(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(method -> !Modifier.isStatic(method.getModifiers()))
        .filter(method -> method.getDeclaringClass() != Object.class)
        .toList();
  }

  /** Reflection gives the JDK's own class. */
  private static Object plain(Species species, Class<?> jdkClass)
      throws ReflectiveOperationException {
    return switch (species) {
      case ENUM_SET, LARGE_ENUM_SET -> species.create();
      case ENUM_MAP -> jdkClass.getConstructor(Class.class).newInstance(Month.class);
      case ACCESS_ORDERED_MAP ->
          jdkClass
              .getConstructor(int.class, float.class, boolean.class)
              .newInstance(16, 0.75f, true);
      default -> jdkClass.getConstructor().newInstance();
    };
  }

  private static Object fill(Species species, Object collection) {
    List.of(3, 2, 5).forEach(number -> species.add(collection, number));
    return collection;
  }

  /** Describes the result, what any function was given, and the collection afterwards. */
  private static String outcome(Species species, Object collection, Method method)
      throws IllegalAccessException {
    // ConcurrentHashMap calls functions from several threads.
    List<String> heard = Collections.synchronizedList(new ArrayList<>());
    Object[] arguments =
        Arrays.stream(method.getParameterTypes())
            .map(type -> argument(species, type, heard))
            .toArray();
    Object result;
    try {
      result = method.invoke(collection, arguments);
    } catch (InvocationTargetException e) {
      result = e.getCause().getClass();
    }
    if (method.getName().equals("toString") && !species.isOrdered()) {
      result = Arrays.asList(result.toString().split("\\W+"));
    }
    return text(species, result) + text(species, heard) + text(species, collection);
  }

  private static Object argument(Species species, Class<?> type, List<String> heard) {
    if (type == BitSet.class) {
      return BitSet.valueOf(new long[] {0b1100, 1});
    } else if (species.isOfConstants() && type.isAssignableFrom(Month.class)) {
      return species.element(2);
    }
    Map<Class<?>, Object> samples =
        Map.of(
            int.class,
            0,
            long.class,
            0L,
            double.class,
            0.0,
            boolean.class,
            true,
            Object.class,
            2,
            Object[].class,
            new Object[0],
            Collection.class,
            List.of(species.element(2), species.element(7)),
            Map.class,
            new TreeMap<>(Map.of(species.element(2), 7, species.element(7), 2)),
            Comparator.class,
            Comparator.reverseOrder(),
            IntFunction.class,
            (IntFunction<Object[]>) Object[]::new);
    return samples.containsKey(type) ? samples.get(type) : function(type, heard);
  }

  /** Returns a function whose results do not depend on the order of its calls. */
  private static Object function(Class<?> type, List<String> heard) {
    return Proxy.newProxyInstance(
        EveryMethodIT.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, call, given) -> {
          Class<?> result = call.getReturnType();
          if (result == void.class) {
            heard.add(Arrays.toString(given));
            return null;
          } else if (result == boolean.class) {
            return given[0].equals(2);
          } else if (result == Object.class) {
            return given[0] instanceof Map.Entry && given.length == 2 ? Map.entry(9, 9) : 9;
          }
          int sum =
              Stream.of(given).mapToInt(part -> part instanceof Number n ? n.intValue() : 1).sum();
          return result == int.class
              ? (Object) sum
              : result == long.class ? (Object) (long) sum : (Object) (double) sum;
        });
  }

  private static String text(Species species, Object result) {
    if (result instanceof Map<?, ?> map) {
      return text(species, map.entrySet());
    } else if (result instanceof Collection<?> collection) {
      return text(species, collection.iterator());
    } else if (result instanceof Object[] array) {
      return text(species, Arrays.stream(array));
    } else if (result instanceof Enumeration<?> enumeration && !(result instanceof Iterator)) {
      return text(species, Collections.list(enumeration));
    } else if (result instanceof Iterator<?> iterator) {
      return text(species, Spliterators.spliteratorUnknownSize(iterator, 0));
    } else if (result instanceof Spliterator<?> spliterator) {
      return text(species, StreamSupport.stream(spliterator, false));
    } else if (result instanceof IntStream bits) {
      return text(species, bits.boxed());
    } else if (result instanceof long[] || result instanceof byte[]) {
      return Arrays.deepToString(new Object[] {result});
    } else if (result instanceof Stream<?> stream) {
      Stream<String> texts = stream.sequential().map(String::valueOf);
      return (species.isOrdered() ? texts : texts.sorted()).toList().toString();
    }
    return String.valueOf(result);
  }
}
