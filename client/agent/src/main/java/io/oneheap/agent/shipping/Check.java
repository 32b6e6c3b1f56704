package io.oneheap.agent.shipping;

import io.oneheap.runtime.shipping.Traps;
import java.util.List;
import org.objectweb.asm.Type;

/**
 * What must be checked at one instruction, so that it gives the same on an executor as in place.
 */
sealed interface Check {
  /**
   * The instruction never does.
   *
   * @param cause completes "The section stays in place, because it ..."
   * @param unless the operands that {@link Traps#usingService} may yet let pass, if there are any
   */
  record Trap(String cause, List<Type> unless) implements Check {
    Trap(String cause) {
      this(cause, List.of());
    }
  }

  /** It reads a final field, which each node has set for itself. */
  record Constant(String declarer, String field) implements Check {}

  /** It makes an instance of a class, or uses its statics. */
  record ClassUse(String name) implements Check {}

  /**
   * It depends on the objects that it takes from the stack.
   *
   * @param hook the method of {@link Traps} that is shown each one which is not a string
   */
  record Operands(String hook, List<Type> types) implements Check {}

  /** It compares two references. */
  record Comparison() implements Check {}

  /** It reads the time of day. */
  record Clock() implements Check {}
}
