package io.oneheap.node.engine.conflicts;

import io.oneheap.node.object.Handle;

/** Names slots and locks in an error. It runs under the node's mutex, so it must not wait. */
public interface Names {
  /** Knows only numbers. */
  Names NUMBERS =
      new Names() {
        @Override
        public String ofSlot(Handle object, int slot) {
          return "slot " + slot + " of " + object;
        }

        @Override
        public String ofLock(Handle lock) {
          return lock.toString();
        }
      };

  String ofSlot(Handle object, int slot);

  String ofLock(Handle lock);
}
