package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs or the outputs of a twin. Woven code adds them in one order, and takes them out in the
 * same. Not for programs.
 */
public final class Locals {
  final List<@Nullable Object> values;
  private int position;

  Locals(List<@Nullable Object> values) {
    this.values = values;
  }

  public static Locals empty() {
    return new Locals(new ArrayList<>());
  }

  public Locals add(@Nullable Object value) {
    values.add(value);
    return this;
  }

  /** Adds an input of which the twin uses nothing but {@linkplain OutletType outlets}. */
  public Locals addOwner(@Nullable Object value) {
    return add(value == null || Shared.handleOf(value) != null ? value : new Outlets.Owner(value));
  }

  public Locals add(int value) {
    return add((Object) value);
  }

  public Locals add(long value) {
    return add((Object) value);
  }

  public Locals add(float value) {
    return add((Object) value);
  }

  public Locals add(double value) {
    return add((Object) value);
  }

  public @Nullable Object nextObject() {
    Object value = values.get(position++);
    return value instanceof Outlets.Owner owner ? owner.instance() : value;
  }

  public int nextInt() {
    return (Integer) requireNonNull(nextObject());
  }

  public long nextLong() {
    return (Long) requireNonNull(nextObject());
  }

  public float nextFloat() {
    return (Float) requireNonNull(nextObject());
  }

  public double nextDouble() {
    return (Double) requireNonNull(nextObject());
  }
}
