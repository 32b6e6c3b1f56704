package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.fields.Sketch;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.SentFields;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JdkState;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.LambdaKind;
import io.oneheap.runtime.types.UnguardedCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Packs the inputs that cannot be copied whole, and makes what stands for them on the holder: a
 * {@link Sketch}, one of the {@link Counterparts}, or a lambda that has captured such things. None
 * of those can be stored. Holders know them from level 3 on.
 */
final class InputParts {
  // The first part of each. They go on from Parcel's own marks.
  private static final int SKETCH = -9;
  private static final int COUNTERPART = -10;
  private static final int BODY_LAMBDA = -11;
  private static final int STORABLE_LAMBDA = -12;

  private static final Map<String, Layout> LAYOUTS = new ConcurrentHashMap<>();

  private final Parcel parcel;
  private final Site site;

  /** On the caller, the inputs that travel in this way. */
  final List<Object> originals = new ArrayList<>(2);

  /** On the caller, it covers whatever another thread could change. */
  final Warrant warrant = new Warrant();

  InputParts(Parcel parcel, Site site) {
    this.parcel = parcel;
    this.site = site;
  }

  static boolean isMark(int mark) {
    return mark <= SKETCH;
  }

  boolean includes(Object input) {
    for (Object original : originals) {
      if (original == input) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tells whether it is in vain to try a whole copy first. A record's may depend on its contents,
   * and a constant goes by its name.
   */
  boolean isNeverWhole(Object input) {
    return site.partialClasses.contains(input.getClass()) && !StaticConstants.travelsByName(input);
  }

  /** Returns the parts, or null if the input cannot travel in this way either. */
  @Nullable List<@Nullable Object> pack(Object input, int depth) throws Parcel.CannotSend {
    Class<?> type = input.getClass();
    List<@Nullable Object> parts = new ArrayList<>();
    String counterpart = Counterparts.nameOf(input);
    BodyLambda body = BodyLambda.of(type);
    if (counterpart != null) {
      parts.addAll(List.of(COUNTERPART, requireNonNull(parcel.plain(counterpart))));
      number(input);
    } else if (body != null) {
      parts.addAll(List.of(BODY_LAMBDA, requireNonNull(parcel.plain(body.name))));
      packCaptured(input, parts, depth);
    } else if (Kinds.of(type) instanceof LambdaKind kind) {
      parts.addAll(List.of(STORABLE_LAMBDA, Kinds.typeOf(kind)));
      packCaptured(input, parts, depth);
    } else if (Kinds.of(type) instanceof Layout layout && canSketch(layout)) {
      parts.addAll(List.of(SKETCH, requireNonNull(parcel.plain(type.getName()))));
      number(input); // First, since its fields may lead back to it.
      packFields(input, layout, parts, depth);
    } else {
      return null;
    }
    if (!type.isRecord() && !(Kinds.of(type) instanceof LambdaKind) && !isNeverWhole(input)) {
      site.partialClasses.add(type);
    }
    return parts;
  }

  private void number(Object input) {
    originals.add(input);
    parcel.copies().add(input);
  }

  /** A lambda is made after what it has captured, and so that cannot lead back to it. */
  private void packCaptured(Object lambda, List<@Nullable Object> parts, int depth)
      throws Parcel.CannotSend {
    for (Object value : BodyLambda.capturedBy(lambda)) {
      parts.add(parcel.packInput(value, depth + 1));
    }
    if (includes(lambda)) {
      throw new Parcel.CannotSend("a lambda that is part of what it has captured");
    }
    number(lambda);
  }

  private static boolean canSketch(Layout layout) {
    Class<?> type = layout.javaClass();
    return layout.jdkState() == JdkState.NONE
        && !layout.isContainer()
        && CodeDigest.lists(type)
        && !UnguardedCode.isIn(type);
  }

  /** Each field that the site has asked for goes as its number and its value. */
  private void packFields(Object input, Layout layout, List<@Nullable Object> parts, int depth)
      throws Parcel.CannotSend {
    if (Outlets.areIn(input)) {
      parcel.outlets.addOwner(input);
    }
    for (int number = 0; number < layout.slots().length; number++) {
      if (!site.fields.contains(layout.label(number))) {
        continue;
      }
      Parcel.Mark before = parcel.mark();
      try {
        if (!layout.isFinal(number)
            && !(layout.watchWrites(number) && warrant.covers((Shareable) input, number))) {
          withhold(number, "other threads change", parts);
        } else {
          Object value = parcel.packInput(layout.realValue(input, number), depth + 1);
          parts.add(parcel.plain(number));
          parts.add(value);
        }
      } catch (Parcel.CannotSend e) { // Perhaps only a rare path reads it.
        parcel.reset(before);
        withhold(number, "holds " + e.getMessage(), parts);
      }
    }
  }

  /**
   * Has the warrant cover each sketch and copy against being shared. Only {@code ==} could tell a
   * whole record from the shared one, so that needs none if the holder traps there.
   */
  void coverCopies(boolean holderGuardsRecords) throws Parcel.CannotSend {
    for (Object copy : parcel.copies()) {
      if (copy instanceof Shareable object
          && Kinds.of(copy.getClass()) instanceof Layout
          && !(holderGuardsRecords && copy instanceof Record && !includes(copy))
          && !warrant.covers(object, SentFields.NO_FIELD)) {
        throw new Parcel.CannotSend("an object that is being shared");
      }
    }
  }

  private void withhold(int number, String obstacle, List<@Nullable Object> parts)
      throws Parcel.CannotSend {
    parts.add(parcel.plain(~number));
    parts.add(parcel.plain(obstacle));
  }

  Object unpack(int mark, List<@Nullable Object> parts) {
    Object name = requireNonNull(parts.get(1));
    if (mark == SKETCH) {
      return unpackSketch(layoutNamed((String) name), parts);
    }
    @Nullable Object[] captured = parcel.unpackFrom(2, parts.toArray()).toArray();
    Object made =
        switch (mark) {
          case COUNTERPART -> Counterparts.named((String) name, requireNonNull(Body.current()));
          case BODY_LAMBDA -> BodyLambda.named((String) name).make(captured);
          case STORABLE_LAMBDA -> ((LambdaKind) Kinds.valueKindOf((Integer) name)).make(captured);
          default -> throw new IllegalArgumentException("No input has the mark " + mark);
        };
    parcel.copies().add(made);
    return made;
  }

  private static Layout layoutNamed(String name) {
    Layout known = LAYOUTS.get(name);
    if (known == null) {
      known = (Layout) Kinds.of(Installation.get().loadNamed(name));
      LAYOUTS.put(name, known);
    }
    return known;
  }

  private Object unpackSketch(Layout layout, List<@Nullable Object> parts) {
    requireNonNull(Body.current()).using(layout.javaClass()); // Making one would initialise it.
    Sketch sketch = new Sketch(layout);
    parcel.copies().add(sketch.instance);
    if (Outlets.areIn(sketch.instance)) {
      parcel.outlets.addOwner(sketch.instance);
      Outlets.forEachIn(layout, number -> sketch.know(number, null));
    }
    for (int i = 2; i < parts.size(); i += 2) {
      int number = (Integer) requireNonNull(parts.get(i));
      if (number < 0) {
        sketch.withhold(~number, (String) requireNonNull(parts.get(i + 1)));
      } else {
        sketch.know(number, parcel.unpack(parts.get(i + 1)));
      }
    }
    return sketch.instance;
  }
}
