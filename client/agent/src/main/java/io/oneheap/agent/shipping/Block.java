package io.oneheap.agent.shipping;

import java.util.BitSet;
import java.util.List;

/**
 * The code from an instruction that takes a lock to those that leave it.
 *
 * @param entry the instruction that takes the lock
 * @param types those before it, with the lock alone on the stack
 * @param instructions all that can run in between, with the handler that unlocks and rethrows
 * @param inputs the variables whose earlier values it needs
 * @param written the variables that it may set
 */
record Block(
    int entry, Types types, BitSet instructions, BitSet inputs, BitSet written, List<Exit> exits) {

  /**
   * A way to leave without an exception.
   *
   * @param index the instruction that leaves the lock
   * @param types those after it
   * @param outputs the variables that the block may have set, and that are read later
   */
  record Exit(int index, Types types, BitSet outputs) {}
}
