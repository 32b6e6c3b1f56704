package io.oneheap.node.object;

/** How far an object's creation has come. */
public enum Creation {
  /** Made here, and no batch has carried it, so no other node can know its id. */
  PRIVATE,
  /** Carried by a batch that is unacknowledged or was refused. */
  SENT,
  SAVED
}
