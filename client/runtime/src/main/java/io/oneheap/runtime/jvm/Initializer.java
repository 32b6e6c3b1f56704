package io.oneheap.runtime.jvm;

/** What constructors give a field, as far as their code tells. Not for programs. */
public sealed interface Initializer
    permits Initializer.None, Initializer.Argument, Initializer.Unknown, Expression {
  /** The field is left null or zero, or is set to that. */
  record None() implements Initializer {}

  /**
   * The value is one of a method's parameters.
   *
   * @param isCopied whether it is rather that as another type, or the same field of that, as in a
   *     copy constructor
   * @param isReused whether the parameter has other uses, which may change its object
   */
  record Argument(int variable, boolean isCopied, boolean isReused) implements Initializer {}

  /** The field gets a value, but only running a constructor would tell which. */
  record Unknown(String reason) implements Initializer {}
}
