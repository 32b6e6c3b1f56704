package io.oneheap.runtime.fields;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.Shareable;
import org.jspecify.annotations.Nullable;

/**
 * What stands for an unshared object, such as a service, in a section that runs on another node: an
 * instance of its class that knows only some fields. Any other read, and any write, stops the
 * section. Only that section's thread uses it. Not for programs.
 *
 * <p>The instance has a handle with no id, so its accessors call the runtime as a shared object's
 * do, and other objects pay for no guard. {@link Shareable#oneheapHandle()} still gives null.
 */
public final class Sketch {
  /**
   * The cause for a field that the caller may well send next time. It ends in the field's label.
   */
  public static final String LACKS = "reads a field that its caller has not sent: ";

  private static final long NO_ID = 0;

  public final Object instance;
  private final Layout layout;

  /** By field number: null while nothing is known of it. */
  private final @Nullable Known[] fields;

  /** A field's value, or else why the caller could not send it. */
  private record Known(@Nullable Object value, @Nullable String obstacle) {}

  public Sketch(Layout layout) {
    this.layout = layout;
    fields = new Known[layout.slots().length];
    instance = layout.newInstance();
    Handle handle = Handle.create(NO_ID, 0);
    handle.attach(this);
    ((Shareable) instance).oneheapHandle(handle);
  }

  static boolean owns(Handle handle) {
    return handle.id() == NO_ID;
  }

  static Sketch of(Handle handle) {
    return (Sketch) requireNonNull(handle.instance());
  }

  /** Stops the section if it is about to use all the real fields of a sketch, which are empty. */
  public static void requireWhole(@Nullable Object object) {
    if (object instanceof Shareable shareable
        && shareable.oneheapMaker() instanceof Handle handle
        && owns(handle)) {
      throw trap("stores, copies or looks up by an unshared " + object.getClass().getName());
    }
  }

  public void know(int number, @Nullable Object value) {
    fields[number] = new Known(value, null);
  }

  /** Takes what completes "... reads this field, which ...". */
  public void withhold(int number, String obstacle) {
    fields[number] = new Known(null, obstacle);
  }

  @Nullable Object read(int number) {
    Known known = fields[number];
    if (known == null) {
      throw trap(LACKS + layout.label(number));
    } else if (known.obstacle != null) {
      throw trap("reads " + layout.label(number) + ", which " + known.obstacle);
    }
    return known.value;
  }

  Error refuseWrite(int number) {
    return trap("changes the unshared " + layout.label(number));
  }

  private static Error trap(String cause) {
    return requireNonNull(ExecutorThread.guarded()).trap(cause);
  }
}
