package io.oneheap.spring.copy;

import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Unpacking.Built;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that each object of a rebuilt graph has kept the parts that its original had. */
final class Trial {
  private final Shapes shapes;
  private final List<Built> built;

  /** The objects that a constructor has copied, and their copies. */
  private final IdentityHashMap<Object, Object> compared = new IdentityHashMap<>();

  Trial(Shapes shapes, Unpacking rebuilt) {
    this.shapes = shapes;
    this.built = rebuilt.built();
  }

  void requireFaithful() {
    for (Built each : built) {
      if (!isFaithful(each)) {
        throw new UnshareableException(
            ("Cannot copy the %s: rebuilt from its state, it is not what it was. A record's"
                    + " constructor must keep its arguments or equal copies that nothing else"
                    + " refers to, and a set or map must keep its keys. Use a plain class, or a"
                    + " list.")
                .formatted(each.shape().type().getTypeName()));
      }
    }
  }

  private boolean isFaithful(Built each) {
    Object object = each.object();
    if (object instanceof Throwable) {
      return true; // Its fields are set as they are, and its class may add to its message.
    }
    @Nullable Object[] kept = each.shape().parts().apply(object);
    return Containers.isKeyed(object)
        ? kept.length == each.parts().size() && Containers.findsItsKeys(object)
        : areAlike(each.parts(), kept);
  }

  private boolean areAlike(List<@Nullable Object> given, @Nullable Object[] kept) {
    boolean alike = given.size() == kept.length;
    for (int i = 0; alike && i < kept.length; i++) {
      alike = isAlike(given.get(i), kept[i]);
    }
    return alike;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isAlike(@Nullable Object given, @Nullable Object kept) {
    if (Watch.isSame(given, kept)) {
      return true;
    } else if (given == null || kept == null || Watch.isPlain(kept)) {
      return false;
    } else if (compared.put(given, kept) == kept) {
      return true; // It is in a cycle.
    }
    Shape shape = shapes.toWatch(kept);
    if (shape == null) {
      return Watch.isSameValue(given, kept);
    } else if (shape.canChange() && referencesTo(given) > 1) {
      return false; // The others would no longer see changes to the record's.
    } else if (Containers.isKeyed(kept) && given.equals(kept)) {
      return Containers.findsItsKeys(kept);
    } else if (Containers.isContainer(given) && Containers.isContainer(kept)) {
      return areAlike(Arrays.asList(Containers.contents(given)), Containers.contents(kept));
    }
    return given.getClass() == kept.getClass()
        && areAlike(Arrays.asList(shape.parts().apply(given)), shape.parts().apply(kept));
  }

  @SuppressWarnings("ReferenceEquality")
  private long referencesTo(Object object) {
    return built.stream().flatMap(each -> each.parts().stream()).filter(it -> it == object).count();
  }
}
