package io.oneheap.runtime.fields;

import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.arrays.ArrayKind;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.NodeWideState;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.types.Kinds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an older object what a new field's initializer makes, such as an empty list. The first
 * reader stores it, apart from its own work: it may hold no lock, and its own batch may be dropped.
 * Not for programs.
 */
public final class LateObjects {
  private static final int PLACES_IN_BATCH = 256;
  private static final int MOST_STARTS = 5;

  /** One field of one object. */
  record Place(Handle object, int slot, String label) {}

  /** By a snapshot's moment, the unshared objects that it has been shown. */
  private static final WeakIdentityMap<Map<Place, Object>> SHOWN =
      new WeakIdentityMap<>(gone -> {});

  private LateObjects() {}

  /** Returns what a place holds, once the current thread has found it empty. */
  static @Nullable Object get(Place place, Supplier<Object> maker) {
    Strand strand = Shared.node().strand();
    if (strand.isInSnapshot()) {
      Object moment = momentOf(strand);
      SHOWN.putIfAbsent(moment, new ConcurrentHashMap<>());
      Object made = maker.get();
      return requireNonNull(SHOWN.get(moment)).merge(place, made, (first, any) -> first);
    }
    NodeWideState.stopAnySpeculation();
    Object own = encode(place, maker.get());
    Object stored = requireNonNull(offer(Map.of(place, own)).get(place));
    if (!stored.equals(own) && strand.readView().isOpen()) {
      showAnothers(place, own, stored);
    }
    return StoredNull.load(stored);
  }

  /** Another thread was first. Its objects began as this thread's own, so the moment shows that. */
  private static void showAnothers(Place place, Object own, Object stored) {
    Node node = Shared.node();
    Map<Handle, Slots> versions = new HashMap<>();
    if (node.apart(strand -> areAlike(strand, own, stored, versions))) {
      node.asides.adopt(place.object, place.slot, stored, versions);
    } else {
      node.asides.endMoment();
    }
  }

  /** Tells whether a stored value may once have been like ours, and collects those versions. */
  private static boolean areAlike(
      Strand strand, @Nullable Object own, @Nullable Object stored, Map<Handle, Slots> versions) {
    if (Objects.equals(own, stored)) {
      return true;
    } else if (own instanceof Handle ours && stored instanceof Handle theirs) {
      Slots first = Shared.node().read(strand, ours);
      Slots version = Shared.node().read(strand, theirs);
      if (ours.type() != theirs.type()) {
        return false;
      } else if (canStandIn(first, version, Kinds.kindOf(ours.type()))) {
        versions.putIfAbsent(theirs, first);
        return true;
      }
      return versions.putIfAbsent(theirs, version) != null
          || (first.length() == version.length()
              && IntStream.range(0, first.length())
                  .allMatch(i -> areAlike(strand, first.boxed(i), version.boxed(i), versions)));
    }
    return own instanceof Composite ours
        && stored instanceof Composite theirs
        && ours.type() == theirs.type()
        && ours.parts().size() == theirs.parts().size()
        && IntStream.range(0, ours.parts().size())
            .allMatch(i -> areAlike(strand, ours.parts().get(i), theirs.parts().get(i), versions));
  }

  /** Ours must lead to no unsaved object, and have the same in whatever never changes. */
  private static boolean canStandIn(Slots ours, Slots theirs, Kind kind) {
    if (objectsIn(ours).findAny().isPresent()) {
      return false;
    } else if (kind instanceof Layout layout) {
      return IntStream.range(0, layout.slots().length)
          .filter(layout::isFinal)
          .map(layout::slot)
          .allMatch(slot -> Objects.equals(ours.boxed(slot), theirs.boxed(slot)));
    }
    return !(kind instanceof ArrayKind) || ours.length() == theirs.length();
  }

  private static Stream<Handle> objectsIn(@Nullable Object slotValue) {
    if (slotValue instanceof Slots version) {
      return IntStream.range(0, version.length()).boxed().flatMap(i -> objectsIn(version.boxed(i)));
    } else if (slotValue instanceof Composite value) {
      return value.parts().stream().flatMap(LateObjects::objectsIn);
    }
    return slotValue instanceof Handle object ? Stream.of(object) : Stream.empty();
  }

  private static Object momentOf(Strand inSnapshot) {
    var moment = requireNonNull(inSnapshot.readView().moment);
    while (!moment.origin.equals(moment)) {
      moment = moment.origin; // The strand runs a fork.
    }
    return moment;
  }

  /**
   * Runs a snapshot. It could not read an object that is stored after its moment, so those are
   * stored at its end. It starts again if another thread was first with one that it has let out.
   */
  public static <T extends @Nullable Object> T snapshot(Supplier<T> body) {
    Node node = Shared.node();
    Strand strand = node.strand();
    if (strand.isInSnapshot()) {
      return body.get();
    }
    for (int starts = 1; ; starts++) {
      Object[] moment = new Object[1];
      T result =
          node.blocks.snapshot(
              strand,
              () -> {
                moment[0] = momentOf(strand);
                return body.get();
              });
      Map<Place, Object> shown = SHOWN.isEmpty() ? null : SHOWN.get(moment[0]);
      if (shown == null) {
        return result;
      }
      SHOWN.remove(moment[0]);
      Map<Handle, Place> lost = storeAll(shown);
      Place passed = lost.isEmpty() ? null : UnsavedObjects.findAny(lost, result, body);
      if (passed == null) {
        return result;
      } else if (starts == MOST_STARTS) {
        throw new HeapUnavailableException(
            ("A snapshot had to start again %d times, because it hands out the first object of the new"
                    + " field %s, and other threads kept storing theirs first. Hand out a copy.")
                .formatted(MOST_STARTS, passed.label));
      }
    }
  }

  /** Returns the objects that were made for places which were no longer empty. */
  private static Map<Handle, Place> storeAll(Map<Place, Object> made) {
    List<Map.Entry<Place, Object>> all = List.copyOf(made.entrySet());
    Map<Handle, Place> lost = new HashMap<>();
    for (int from = 0; from < all.size(); from += PLACES_IN_BATCH) {
      Map<Place, Object> offers = new HashMap<>();
      all.subList(from, Math.min(all.size(), from + PLACES_IN_BATCH))
          .forEach(each -> offers.put(each.getKey(), encode(each.getKey(), each.getValue())));
      for (Map.Entry<Place, Object> held : offer(offers).entrySet()) {
        Object own = offers.get(held.getKey());
        if (!held.getValue().equals(own)) {
          addUnsaved(own, held.getKey(), lost);
        }
      }
    }
    return lost;
  }

  private static void addUnsaved(@Nullable Object slotValue, Place place, Map<Handle, Place> lost) {
    for (Handle object : objectsIn(slotValue).toList()) {
      if (object.creation == Creation.PRIVATE && lost.putIfAbsent(object, place) == null) {
        addUnsaved(Shared.read(object), place, lost);
      }
    }
  }

  private static Object encode(Place place, Object value) {
    return requireNonNull(Shared.encode(value, Ids.partition(place.object.id()), place.label));
  }

  /** Puts slot values in those of their places that are empty. Returns what each then holds. */
  private static Map<Place, Object> offer(Map<Place, Object> offers) {
    // The program may assign a field meanwhile, under its own lock. Each can refuse this once.
    for (int left = offers.size(); ; left--) {
      try {
        return Shared.node().asides.save(strand -> fill(strand, offers));
      } catch (BatchRefusedException e) {
        if (left == 0) {
          throw Shared.node().fail(Shared.node().strand(), e);
        }
      } catch (HeapException e) {
        throw Shared.node().fail(Shared.node().strand(), e); // It says that the work is dropped.
      }
    }
  }

  /** No program ever holds the type table's lock, so a read that takes it cannot deadlock. */
  private static Map<Place, Object> fill(Strand strand, Map<Place, Object> offers) {
    Node node = Shared.node();
    Handle lock = node.handle(Ids.TYPE_TABLE);
    Map<Place, Object> held = new HashMap<>();
    node.acquire(strand, lock, Mode.WRITE);
    try {
      offers.forEach(
          (place, offer) -> {
            Object present = node.read(strand, place.object).get(place.slot);
            if (present == null) {
              node.set(strand, place.object, place.slot, offer);
            }
            held.put(place, present == null ? offer : present);
          });
    } finally {
      node.release(strand, lock);
    }
    return held;
  }
}
