package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded calls on a collection, whose outcomes as text are the same in any correct JVM. */
final class RandomCalls {
  private static final int DISTINCT_KEYS = 150;

  /** A key whose hash code differs between JVMs. */
  record Seat(DayOfWeek day, int number) {}

  private final Species species;
  private final Random random;

  RandomCalls(Species species, long seed) {
    this.species = species;
    random = new Random(seed);
  }

  /** Returns each call's result or exception, and last the whole collection. */
  @SuppressWarnings("unchecked")
  List<String> make(Object target, int calls) {
    List<Supplier<Object>> menu = new ArrayList<>();
    if (target instanceof Map<?, ?> map) {
      addMapCalls(menu, (Map<Object, Object>) map);
    } else if (target instanceof BitSet bits) {
      addBitCalls(menu, bits);
    } else {
      addCollectionCalls(menu, (Collection<Object>) target);
    }
    if (target instanceof List<?> list) {
      addListCalls(menu, (List<Object>) list);
    }
    if (target instanceof Deque<?> deque) {
      addDequeCalls(menu, (Deque<Object>) deque);
    } else if (target instanceof CopyOnWriteArrayList<?> list) {
      addCopyOnWriteCalls(menu, (CopyOnWriteArrayList<Object>) list);
    }
    if (target instanceof PriorityQueue<?> queue) {
      menu.add(queue::poll);
      menu.add(queue::peek);
      menu.add(() -> queue.removeIf(element -> isMarked(element, 20, 0)));
    } else if (target instanceof EnumSet<?> set) {
      addEnumSetCalls(menu, set);
    } else if (target instanceof EnumMap<?, ?> map) {
      addEnumMapCalls(menu, map);
    }
    if (target instanceof NavigableMap<?, ?> map) {
      addRangeCalls(menu, ((NavigableMap<Object, Object>) map).navigableKeySet());
    } else if (target instanceof NavigableSet<?> set) {
      addRangeCalls(menu, (NavigableSet<Object>) set);
    }
    List<String> outcomes = new ArrayList<>();
    for (int call = 0; call < calls; call++) {
      int choice = random.nextInt(menu.size());
      try {
        outcomes.add(choice + " gave " + menu.get(choice).get());
      } catch (ArrayIndexOutOfBoundsException e) {
        // The JDK's copy-on-write list throws a subclass of what it promises.
        assertThat(species).isEqualTo(Species.COPY_ON_WRITE_LIST);
        outcomes.add(choice + " threw " + IndexOutOfBoundsException.class);
      } catch (IndexOutOfBoundsException
          | NullPointerException
          | IllegalArgumentException
          | UnsupportedOperationException e) {
        outcomes.add(choice + " threw " + e.getClass());
      }
    }
    Object whole = target instanceof Map<?, ?> map ? map.entrySet() : target;
    outcomes.add(whole instanceof Collection<?> elements ? text(elements) : whole.toString());
    return outcomes;
  }

  private void addMapCalls(List<Supplier<Object>> menu, Map<Object, Object> map) {
    for (int weight = 0; weight < 4; weight++) {
      menu.add(() -> map.put(key(), key()));
    }
    menu.add(() -> map.get(key()));
    menu.add(() -> map.containsKey(key()));
    menu.add(() -> map.containsValue(key()));
    menu.add(() -> map.remove(key()));
    menu.add(() -> map.remove(key(), key()));
    menu.add(() -> map.putIfAbsent(key(), key()));
    menu.add(() -> map.replace(key(), key()));
    menu.add(() -> map.merge(key(), 1, (old, one) -> isMarked(old, 2, 0) ? null : one));
    menu.add(() -> map.compute(key(), (key, old) -> old == null ? key : null));
    menu.add(() -> map.computeIfAbsent(key(), String::valueOf));
    menu.add(() -> map.computeIfPresent(key(), (key, old) -> key));
    menu.add(() -> removeSome(map.values()));
    menu.add(() -> removeSome(map.keySet()));
    menu.add(map::size);
    menu.add(() -> done(() -> map.putAll(Map.of(element(), element()))));
    menu.add(
        () -> {
          int mark = random.nextInt(9);
          map.entrySet().stream()
              .filter(entry -> isMarked(entry.getKey(), 9, mark))
              .forEach(entry -> entry.setValue(mark));
          return mark;
        });
    menu.add(() -> random.nextInt(25) == 0 && done(map::clear));
  }

  private void addCollectionCalls(List<Supplier<Object>> menu, Collection<Object> collection) {
    for (int weight = 0; weight < 4; weight++) {
      menu.add(() -> collection.add(key()));
    }
    menu.add(() -> collection.contains(element()));
    menu.add(() -> collection.remove(element()));
    menu.add(() -> collection.addAll(List.of(element(), element(), element())));
    menu.add(() -> collection.removeAll(List.of(element(), element()).stream().toList()));
    menu.add(() -> removeSome(collection));
    menu.add(collection::size);
    menu.add(() -> random.nextInt(25) == 0 && done(collection::clear));
  }

  private void addListCalls(List<Supplier<Object>> menu, List<Object> list) {
    Supplier<Integer> index = () -> random.nextInt(list.size() + 2);
    menu.add(() -> list.get(index.get()));
    menu.add(() -> list.set(index.get(), key()));
    menu.add(() -> list.remove((int) index.get()));
    menu.add(() -> done(() -> list.add(index.get(), key())));
    menu.add(() -> list.lastIndexOf(key()));
    menu.add(() -> done(() -> list.sort(Comparator.comparing(String::valueOf))));
    menu.add(() -> removeSome(list.subList(index.get() / 2, index.get())));
    menu.add(() -> list.subList(index.get() / 2, index.get()).add(key()));
    menu.add(
        () -> {
          ListIterator<Object> positions = list.listIterator(index.get());
          positions.add(key());
          Object added = positions.previous();
          positions.set(key());
          return added;
        });
  }

  private void addCopyOnWriteCalls(List<Supplier<Object>> menu, CopyOnWriteArrayList<Object> list) {
    menu.add(() -> list.addIfAbsent(key()));
    menu.add(() -> list.addAllAbsent(List.of(element(), element(), element())));
    menu.add(() -> list.indexOf(element(), random.nextInt(list.size() + 3) - 1));
    menu.add(() -> list.lastIndexOf(element(), random.nextInt(list.size() + 3) - 2));
    menu.add(() -> list.removeIf(element -> isMarked(element, 20, 0)));
  }

  private void addDequeCalls(List<Supplier<Object>> menu, Deque<Object> deque) {
    menu.add(() -> deque.offerFirst(key()));
    menu.add(() -> deque.offerLast(key()));
    menu.add(deque::pollFirst);
    menu.add(deque::pollLast);
    menu.add(deque::peekLast);
    menu.add(() -> deque.removeLastOccurrence(key()));
    menu.add(() -> removeSome(deque::descendingIterator));
  }

  private void addRangeCalls(List<Supplier<Object>> menu, NavigableSet<Object> keys) {
    menu.add(() -> keys.floor(element()) + " " + keys.higher(element()));
    menu.add(() -> text(keys.subSet(element(), random.nextBoolean(), element(), true)));
    menu.add(() -> keys.descendingSet().headSet(element(), false).pollLast());
    menu.add(() -> removeSome(keys.tailSet(element(), true).descendingSet()));
  }

  /** The JDK's methods read the private state of an argument, so it is passed as one too. */
  private <E extends Enum<E>> void addEnumSetCalls(List<Supplier<Object>> menu, EnumSet<E> set) {
    Supplier<EnumSet<E>> other = () -> EnumSet.<E>of(constant(), constant());
    menu.add(
        () ->
            EnumSet.complementOf(set).size()
                - EnumSet.allOf(this.<E>constant().getDeclaringClass()).size());
    menu.add(() -> EnumSet.copyOf(set).add(constant()));
    menu.add(() -> other.get().containsAll(set) + " " + other.get().equals(set));
    menu.add(() -> other.get().removeAll(set) + " " + other.get().retainAll(set));
    menu.add(() -> other.get().addAll(set) + " " + set.clone().equals(set));
    menu.add(() -> set.addAll(other.get()) + " " + set.removeAll(other.get()));
    menu.add(
        () -> done(() -> set.forEach(each -> set.remove(random.nextInt(5) == 0 ? each : null))));
  }

  private <K extends Enum<K>, V> void addEnumMapCalls(
      List<Supplier<Object>> menu, EnumMap<K, V> map) {
    menu.add(() -> new EnumMap<>(map) + " " + map.clone().equals(map));
    menu.add(
        () -> {
          EnumMap<K, V> other = new EnumMap<>(this.<K>constant().getDeclaringClass());
          other.putAll(map);
          return other.toString();
        });
    menu.add(() -> done(() -> map.keySet().forEach(key -> map.remove(constant()))));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private <E extends Enum<E>> E constant() {
    return (E) element();
  }

  private void addBitCalls(List<Supplier<Object>> menu, BitSet bits) {
    IntSupplier index =
        () ->
            random.nextInt(5) == 0
                ? 64 * random.nextInt(6) - random.nextInt(3)
                : random.nextInt(330);
    Supplier<BitSet> other = () -> BitSet.valueOf(random.longs(random.nextInt(7)).toArray());
    menu.add(() -> done(() -> bits.set(index.getAsInt(), random.nextBoolean())));
    menu.add(() -> done(() -> bits.flip(index.getAsInt())));
    menu.add(() -> done(() -> bits.set(index.getAsInt(), index.getAsInt(), random.nextBoolean())));
    menu.add(() -> done(() -> bits.flip(index.getAsInt(), index.getAsInt())));
    menu.add(() -> random.nextInt(10) == 0 && done(bits::clear));
    menu.add(() -> bits.get(index.getAsInt()) + " " + bits.get(index.getAsInt(), 300));
    menu.add(() -> bits.nextSetBit(index.getAsInt()) + " " + bits.nextClearBit(index.getAsInt()));
    menu.add(
        () ->
            bits.previousSetBit(index.getAsInt()) + " " + bits.previousClearBit(index.getAsInt()));
    menu.add(() -> List.of(bits.length(), bits.isEmpty(), bits.cardinality(), bits.hashCode()));
    menu.add(() -> bits.stream().sum() + " " + bits.clone().equals(bits));
    menu.add(() -> other.get().intersects(bits) + " " + bits.intersects(other.get()));
    List<BiConsumer<BitSet, BitSet>> combinations =
        List.of(BitSet::and, BitSet::or, BitSet::xor, BitSet::andNot);
    for (BiConsumer<BitSet, BitSet> combine : combinations) {
      menu.add(() -> done(() -> combine.accept(bits, other.get())));
      menu.add(
          () -> {
            BitSet result = other.get();
            combine.accept(result, bits);
            return result;
          });
    }
  }

  private int removeSome(Iterable<?> elements) {
    int mark = random.nextInt(20);
    int removed = 0;
    for (Iterator<?> each = elements.iterator(); each.hasNext(); ) {
      if (isMarked(each.next(), 20, mark)) {
        each.remove();
        removed++;
      }
    }
    return removed;
  }

  private static boolean isMarked(Object element, int marks, int mark) {
    return Math.floorMod(String.valueOf(element).hashCode(), marks) == mark;
  }

  private static boolean done(Runnable call) {
    call.run();
    return true;
  }

  private Object key() {
    return species.allowsNull() && random.nextInt(30) == 0 ? null : element();
  }

  private Object element() {
    int number = random.nextInt(DISTINCT_KEYS);
    if (species.isOfConstants()) {
      return species.element(number);
    }
    DayOfWeek day = DayOfWeek.of(1 + number % 7);
    return switch (species.isSorted() ? 0 : number % 5) {
      case 0 -> "key " + number;
      case 1 -> number;
      case 2 -> day;
      case 3 -> List.of(day, number);
      default -> new Seat(day, number);
    };
  }

  private String text(Collection<?> elements) {
    Stream<String> texts = elements.stream().map(String::valueOf);
    return (species.isOrdered() ? texts : texts.sorted()).toList().toString();
  }
}
