package io.oneheap.agent.classfile;

/** What a class's code shows of a transient field that stays on its node. */
public enum Caching {
  NONE,

  /** It is a primitive or a string, and only other classes use it. */
  UNUSED,

  /** A method that finds it unset works it out from its object, as any node can. */
  DERIVED,

  /** The same, and it is a collection that another method changes along with those fields. */
  MIRRORED;

  public boolean isLazy() {
    return this == DERIVED || this == MIRRORED;
  }
}
