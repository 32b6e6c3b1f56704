package io.oneheap.agent.classfile;

/** What a class's code shows of a transient field that stays on its node. */
public enum Caching {
  NONE,

  /** A method that finds it unset gives it a value. */
  LAZY,

  /**
   * The same, and that value comes from shared fields. Clearing it says that those have changed.
   */
  DERIVED,

  /** The same, and it is a collection that another method changes along with those fields. */
  MIRRORED
}
