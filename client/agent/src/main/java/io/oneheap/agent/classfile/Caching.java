package io.oneheap.agent.classfile;

/** What a class's code shows of a transient field that stays on its node. */
public enum Caching {
  NONE,

  /** A method that finds it unset works it out from its object, as any node can. */
  DERIVED,

  /** The same, and it is a collection that another method changes along with those fields. */
  MIRRORED
}
