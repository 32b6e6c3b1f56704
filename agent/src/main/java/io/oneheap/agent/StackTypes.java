package io.oneheap.agent;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The verifier's types on the operand stack before each of a method's original instructions. */
final class StackTypes {
  private final IdentityHashMap<AbstractInsnNode, List<Object>> stacks = new IdentityHashMap<>();

  StackTypes(String owner, MethodNode method) {
    AnalyzerAdapter analyzer =
        new AnalyzerAdapter(owner, method.access, method.name, method.desc, null);
    for (AbstractInsnNode instruction : method.instructions) {
      if (analyzer.stack != null) {
        stacks.put(instruction, List.copyOf(analyzer.stack));
      }
      instruction.accept(analyzer);
    }
  }

  /** Returns the type {@code words} below the top, if it is an array's. */
  @Nullable Type arrayAt(AbstractInsnNode instruction, int words) {
    return at(instruction, words) instanceof String name && name.startsWith("[")
        ? Type.getType(name)
        : null;
  }

  /** Tells whether nothing is known of a reference, so that it could be an array. */
  boolean isObjectAt(AbstractInsnNode instruction, int words) {
    return Code.OBJECT.getInternalName().equals(at(instruction, words));
  }

  boolean isUnconstructedThis(AbstractInsnNode instruction, int words) {
    return Opcodes.UNINITIALIZED_THIS.equals(at(instruction, words));
  }

  private @Nullable Object at(AbstractInsnNode instruction, int words) {
    List<Object> stack = stacks.get(instruction);
    return stack == null ? null : stack.get(stack.size() - 1 - words);
  }
}
