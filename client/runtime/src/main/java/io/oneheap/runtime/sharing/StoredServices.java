package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Graph.Member;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link MonitorNames} of services and their locks that have been stored in the heap. Each
 * node's instance is then another shared object, so its own lock alone would keep out no other.
 *
 * <p>The node that stores a service first saves a note under the service's id, with the names of
 * all that it stores along with that. A node reads the note as it meets a shared instance of one of
 * its own services' classes, or as it names such a service later. Thread-safe. Not for programs.
 */
public final class StoredServices {
  /** Keeps the notes in the heap. */
  public interface Notes {
    void save(long id, String note);

    @Nullable String find(long id);
  }

  /** A note is a list of ids and names, by turns, with this between them. */
  private static final String GAP = "\0";

  /** The names' locks by an object's id, in the order in which every node takes them. */
  private static final Map<Long, List<Handle>> LOCKS = new ConcurrentHashMap<>();

  /** The name of each of those locks. */
  private static final Map<Handle, String> NAMES = new ConcurrentHashMap<>();

  private static final class OfClass {
    volatile boolean isOfService;

    /** The heap's types of the shared instances that the node met before that was set. */
    final Set<Integer> typesMetEarly = ConcurrentHashMap.newKeySet(1);
  }

  private static final ClassValue<OfClass> CLASSES =
      new ClassValue<>() {
        @Override
        protected OfClass computeValue(Class<?> type) {
          return new OfClass();
        }
      };

  private static volatile boolean areAny;
  private static volatile @Nullable Notes notes;

  private StoredServices() {}

  public static void connect(Notes inHeap) {
    notes = inHeap;
  }

  /** Returns the locks that a shared object's monitor takes ahead of its own. Mostly none. */
  public static List<Handle> locksOf(Handle object) {
    return areAny ? LOCKS.getOrDefault(object.id(), List.of()) : List.of();
  }

  /** Does the same for several objects, whose names are then in one order. */
  public static List<Handle> locksOf(List<Handle> objects) {
    if (!areAny) {
      return List.of();
    }
    return objects.stream()
        .flatMap(object -> locksOf(object).stream())
        .distinct()
        .sorted(Comparator.comparing(lock -> requireNonNull(NAMES.get(lock))))
        .toList();
  }

  /**
   * Returns those of these locks that the thread is to take: none in a snapshot or in a delegated
   * method. A call that this node is serving cannot wait for them, so it goes back to its caller.
   */
  public static List<Handle> toTake(List<Handle> names) {
    if (names.isEmpty()) {
      return names;
    }
    ExecutorThread.Guarded served = ExecutorThread.guarded();
    if (served != null) {
      throw served.trap("needs the lock of a service");
    }
    return Shared.node().strand().mayTakeAnyLock() ? names : List.of();
  }

  /** Follows naming a service. A task may have brought stored ones of its class here already. */
  static void expect(Class<?> ofService) {
    OfClass known = CLASSES.get(ofService);
    known.isOfService = true; // First, so that meet() covers whatever the search misses.
    Set<Integer> types = Set.copyOf(known.typesMetEarly);
    if (!types.isEmpty()) {
      for (Handle object : Shared.node().lookUps.handlesOfTypes(types)) {
        readNote(object);
      }
      known.typesMetEarly.removeAll(types);
    }
  }

  /** Precedes sharing a graph, whose members have their ids. */
  static void sharing(List<Member> members) {
    List<String> note = new ArrayList<>(0);
    for (Member member : members) {
      SharedCode.meet(member.instance.getClass());
      for (String name : MonitorNames.ofServiceOrPart(member.instance)) {
        note.addAll(List.of(String.valueOf(member.handle().id()), name));
      }
    }
    Notes inHeap = notes;
    if (note.isEmpty() || inHeap == null) {
      return;
    }
    for (Member member : members) {
      if (CLASSES.get(member.instance.getClass()).isOfService
          && !MonitorNames.ofServiceOrPart(member.instance).isEmpty()) {
        inHeap.save(member.handle().id(), String.join(GAP, note));
      }
    }
    learn(note);
  }

  /** Precedes giving a shared object an instance on this node. */
  static void meet(Class<?> type, Handle object) {
    SharedCode.meet(type);
    OfClass known = CLASSES.get(type);
    if (!known.isOfService && !known.typesMetEarly.contains(object.type())) {
      known.typesMetEarly.add(object.type());
    }
    if (known.isOfService) { // Read again, since expect() may have missed that type.
      readNote(object);
    }
  }

  private static void readNote(Handle object) {
    Notes inHeap = notes;
    if (inHeap != null && !LOCKS.containsKey(object.id())) {
      String note = inHeap.find(object.id());
      if (note != null) {
        learn(List.of(note.split(GAP, -1)));
      }
    }
  }

  private static void learn(List<String> note) {
    Map<Long, List<Handle>> found = new ConcurrentHashMap<>();
    for (int at = 0; at + 1 < note.size(); at += 2) {
      Handle lock = MonitorLocks.ofService(note.get(at + 1));
      NAMES.put(lock, note.get(at + 1));
      found.computeIfAbsent(Long.valueOf(note.get(at)), any -> new ArrayList<>()).add(lock);
    }
    LOCKS.putAll(found);
    areAny = true;
  }
}
