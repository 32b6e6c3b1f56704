package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.RETURN;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the code that fills a cache: it runs only when a transient field is null or zero. */
public final class Fills {
  private static final Set<Integer> TESTS = Set.of(IFNULL, IFNONNULL, IFEQ, IFNE);

  /** What may stand between the read of a field and its test. */
  private static final Set<Integer> PASSED = Set.of(DUP, LCONST_0, LCMP);

  private Fills() {}

  /** Tells whether a step is such code, for a field that {@code outline} declares. */
  public static boolean include(InsnList code, AbstractInsnNode step, Outline outline) {
    for (AbstractInsnNode each = step; each != null; each = each.getPrevious()) {
      if (each instanceof FieldInsnNode read
          && read.getOpcode() == GETFIELD
          && read.owner.equals(outline.name())
          && outline.fields().stream()
              .anyMatch(field -> field.name.equals(read.name) && Transients.isTransient(field))) {
        JumpInsnNode test = testOf(read);
        if (test != null && runsIfUnset(code, test, code.indexOf(step))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the test for null or zero that follows a read, if there is one. */
  static @Nullable JumpInsnNode testOf(AbstractInsnNode read) {
    AbstractInsnNode use = Code.firstReal(read.getNext());
    while (use != null && isPassed(use)) {
      use = Code.firstReal(use.getNext());
    }
    return use instanceof JumpInsnNode test && TESTS.contains(test.getOpcode()) ? test : null;
  }

  /** By the time of weaving, a hook with a name follows the read of a volatile field. */
  private static boolean isPassed(AbstractInsnNode step) {
    return step instanceof VarInsnNode
        || PASSED.contains(step.getOpcode())
        || isHook(step)
        || (step instanceof LdcInsnNode && isHook(step.getNext()));
  }

  private static boolean isHook(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call && call.owner.startsWith("io/oneheap/runtime/");
  }

  private static boolean runsIfUnset(InsnList code, JumpInsnNode test, int step) {
    if (test.getOpcode() == IFNONNULL || test.getOpcode() == IFNE) {
      return step > code.indexOf(test) && step < code.indexOf(test.label);
    }
    // The code for a field that is set comes first, and must not run on into the other.
    AbstractInsnNode last = test.label;
    while (last.getOpcode() < 0) {
      last = last.getPrevious();
    }
    int opcode = last.getOpcode();
    return step > code.indexOf(test.label)
        && (opcode == GOTO
            ? step < code.indexOf(((JumpInsnNode) last).label)
            : opcode == ATHROW || (opcode >= IRETURN && opcode <= RETURN));
  }
}
