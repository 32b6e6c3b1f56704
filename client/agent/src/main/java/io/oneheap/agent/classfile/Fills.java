package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.RETURN;

import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the code that fills a cache: it runs only when a transient field is null or zero. */
public final class Fills {
  private static final Set<Integer> TESTS = Set.of(IFNULL, IFNONNULL, IFEQ, IFNE);

  /** What may stand between the read of a field and its test. */
  private static final Set<Integer> PASSED = Set.of(DUP, LCONST_0, LCMP);

  private Fills() {}

  /** Tells whether a step is such code, for a field that {@code outline} declares. */
  public static boolean include(InsnList code, AbstractInsnNode step, Outline outline) {
    return testFor(code, step, outline) != null;
  }

  /** Returns the nearest test that makes a step such code. */
  public static @Nullable JumpInsnNode testFor(
      InsnList code, AbstractInsnNode step, Outline outline) {
    return findTest(step, outline, (read, test) -> runsIfUnset(code, test, code.indexOf(step)));
  }

  /** Tells whether a step may be such code, as after {@code if (text == null || isOld)}. */
  public static boolean mayInclude(AbstractInsnNode step, Outline outline) {
    return findTest(step, outline, (read, test) -> true) != null;
  }

  /** Tells the same, for a field of {@code this}. */
  public static boolean followsTestOfThis(AbstractInsnNode step, Outline outline) {
    return findTest(step, outline, (read, test) -> isOfThis(read)) != null;
  }

  private static boolean isOfThis(FieldInsnNode read) {
    AbstractInsnNode source = read.getPrevious();
    while (source.getOpcode() == DUP || source.getOpcode() == LDC || isHook(source)) {
      source = source.getPrevious();
    }
    return source instanceof VarInsnNode load && load.var == 0;
  }

  /** Returns the jump past such code for a field that is set, or null if that path returns. */
  public static @Nullable JumpInsnNode bypassOf(JumpInsnNode test) {
    if (test.getOpcode() == IFNONNULL || test.getOpcode() == IFNE) {
      return test;
    }
    AbstractInsnNode last = stepBefore(test.label);
    return last.getOpcode() == GOTO ? (JumpInsnNode) last : null;
  }

  private static AbstractInsnNode stepBefore(AbstractInsnNode label) {
    AbstractInsnNode last = label;
    while (last.getOpcode() < 0) {
      last = last.getPrevious();
    }
    return last;
  }

  private static @Nullable JumpInsnNode findTest(
      AbstractInsnNode step, Outline outline, BiPredicate<FieldInsnNode, JumpInsnNode> counts) {
    for (AbstractInsnNode each = step; each != null; each = each.getPrevious()) {
      if (each instanceof FieldInsnNode read
          && read.getOpcode() == GETFIELD
          && read.owner.equals(outline.name())
          && outline.fields().stream()
              .anyMatch(field -> field.name.equals(read.name) && Transients.isTransient(field))) {
        JumpInsnNode test = testOf(read);
        if (test != null && counts.test(read, test)) {
          return test;
        }
      }
    }
    return null;
  }

  /**
   * Tells whether a step's result plainly owes nothing to the method's own object: it is a
   * constant, a static, an argument, or what calls make of those alone, such as the time.
   */
  static boolean comesFromOutside(AbstractInsnNode step, MethodNode method) {
    if (step instanceof MethodInsnNode call) {
      int operands = Type.getArgumentCount(call.desc) + (call.getOpcode() == INVOKESTATIC ? 0 : 1);
      return operands == 0 || (operands == 1 && comesFromOutside(call.getPrevious(), method));
    } else if (step instanceof VarInsnNode load) {
      return load.var > 0 && load.var < Type.getArgumentsAndReturnSizes(method.desc) >> 2;
    }
    int opcode = step.getOpcode();
    return opcode == GETSTATIC || (opcode >= ACONST_NULL && opcode <= LDC);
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
    AbstractInsnNode last = stepBefore(test.label);
    int opcode = last.getOpcode();
    return step > code.indexOf(test.label)
        && (opcode == GOTO
            ? step < code.indexOf(((JumpInsnNode) last).label)
            : opcode == ATHROW || (opcode >= IRETURN && opcode <= RETURN));
  }
}
