package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.collections.SubstituteNames;
import io.oneheap.runtime.fields.Comparisons;
import io.oneheap.runtime.types.SubstituteClasses;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Hooks the questions about an object's class and its name, for {@link SubstituteNames}. */
public final class NameWeaver {
  private static final Type CLASS = Type.getType(Class.class);
  private static final Set<String> METHODS =
      Set.of("getName", "getSimpleName", "getTypeName", "getCanonicalName", "toString");

  private NameWeaver() {}

  /** Jackson writes no type id for a final class, which a proxy's is. */
  static boolean asksName(String caller, MethodInsnNode call) {
    return call.owner.equals("java/lang/Class")
        && (METHODS.contains(call.name)
            || (call.name.equals("getModifiers") && caller.endsWith("/databind/JavaType")));
  }

  /** Gson finds an adapter by the exact class, and uses a collection only through its methods. */
  private static boolean choosesAdapter(String caller, MethodInsnNode call) {
    return asksClass(call) && caller.contains("/gson/");
  }

  /**
   * Mockito makes a spy by copying the fields of the true class, and ignores any refusal. A copied
   * session attribute must keep its substitutes, which can be shared.
   */
  private static boolean needsTrueClass(String caller) {
    return caller.startsWith("org/mockito/") || caller.startsWith("io/oneheap/spring/copy/");
  }

  static boolean asksClass(MethodInsnNode call) {
    return call.name.equals("getClass") && call.desc.equals("()Ljava/lang/Class;");
  }

  public static void weave(String caller, MethodNode method) {
    if (ListingWeaver.redefinesClasses(caller) || makesInternalNames(method)) {
      return;
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && asksName(caller, call)) {
        method.instructions.insertBefore(call, hook());
      } else if (instruction instanceof MethodInsnNode call && choosesAdapter(caller, call)) {
        method.instructions.insert(call, hook());
      } else if (instruction instanceof MethodInsnNode call
          && asksClass(call)
          && !needsTrueClass(caller)
          && mayShowSubstitute(method, call)) {
        method.instructions.insert(call, Code.hook(SubstituteClasses.class, "exact", CLASS, CLASS));
      }
    }
  }

  /**
   * Rules out a check for null, and the usual {@code equals}, which so costs nothing. No woven
   * class is a substitute, or a supertype of one.
   */
  private static boolean mayShowSubstitute(MethodNode method, MethodInsnNode call) {
    AbstractInsnNode next = call.getNext();
    if (next.getOpcode() == POP || isOwnClass(method, call)) {
      return false;
    } else if (isComparison(next)) {
      AbstractInsnNode receiver = call.getPrevious();
      return receiver.getOpcode() != ALOAD || !isOwnClass(method, receiver.getPrevious());
    }
    return !isOwnClass(method, next.getNext()) || !isComparison(next.getNext().getNext());
  }

  /** Matches the call in {@code this.getClass()}. */
  private static boolean isOwnClass(MethodNode method, @Nullable AbstractInsnNode step) {
    return (method.access & ACC_STATIC) == 0
        && step instanceof MethodInsnNode call
        && asksClass(call)
        && call.getPrevious() instanceof VarInsnNode load
        && load.getOpcode() == ALOAD
        && load.var == 0;
  }

  private static boolean isComparison(AbstractInsnNode step) {
    return step.getOpcode() == IF_ACMPEQ
        || step.getOpcode() == IF_ACMPNE
        || (step instanceof MethodInsnNode call
            && call.owner.equals(Type.getInternalName(Comparisons.class)));
  }

  /** Whoever turns a name's dots into slashes generates code, whose casts need the true class. */
  private static boolean makesInternalNames(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.name.equals("replace")
          && call.getPrevious() instanceof IntInsnNode character
          && character.operand == '/') {
        return true;
      }
    }
    return false;
  }

  private static MethodInsnNode hook() {
    return Code.hook(SubstituteNames.class, "askedFor", CLASS, CLASS);
  }
}
