package io.oneheap.runtime.jvm;

import java.util.Set;

/** What constructors give a field, as far as their code tells. Not for programs. */
public sealed interface Initializer
    permits Initializer.None, Initializer.Argument, Initializer.Unknown, Expression {
  /** The field is left null or zero. */
  record None() implements Initializer {}

  /**
   * The value comes from a method's parameters.
   *
   * @param isUnchanged whether it is just one of them
   */
  record Argument(Set<Integer> variables, boolean isUnchanged) implements Initializer {}

  /** The field gets a value, but only running a constructor would tell which. */
  record Unknown(String reason) implements Initializer {}
}
