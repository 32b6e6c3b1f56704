package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.FrameworkHooks.SessionTypes;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.spi.ValueKind;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A library's object that can never change, as the store of web sessions takes it apart. So one
 * such field does not keep a whole cart from being shared. Not for programs.
 */
public final class SessionValues implements ValueKind {
  public static final SessionValues INSTANCE = new SessionValues();

  private final List<SessionTypes> sources = new CopyOnWriteArrayList<>();

  private SessionValues() {}

  /** Returns what removes the source again. */
  public Runnable add(SessionTypes source) {
    sources.add(source);
    return () -> sources.remove(source);
  }

  /** Returns whether this node has a store of web sessions. */
  public boolean areInUse() {
    return !sources.isEmpty();
  }

  boolean allowBuilders() {
    return sources.stream().anyMatch(SessionTypes::allowBuilders);
  }

  public boolean cover(Object value) {
    return partsIfAny(value) != null;
  }

  private @Nullable Object @Nullable [] partsIfAny(Object value) {
    for (SessionTypes source : sources) {
      @Nullable Object[] parts = source.partsOf(value);
      if (parts != null) {
        return parts;
      }
    }
    return null;
  }

  @Override
  public String name() {
    return "fixed value";
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return requireNonNull(partsIfAny(value));
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    UnshareableException refusal = null;
    for (SessionTypes source : sources) {
      try {
        return source.make(parts);
      } catch (UnshareableException e) {
        refusal = e;
      }
    }
    throw refusal != null
        ? refusal
        : OtherVersion.refusal(
            "The heap holds a library's value, which only a node with web sessions can read.");
  }
}
