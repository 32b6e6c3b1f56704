package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;

import io.oneheap.Delegated;
import io.oneheap.agent.classfile.UnweavableException;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Reads and checks the marks {@link Delegated}. */
final class DelegatedMarks {
  private static final String MARK = Type.getDescriptor(Delegated.class);
  private static final Set<String> WAITS = Set.of("wait()V", "wait(J)V", "wait(JI)V");

  private DelegatedMarks() {}

  /** Returns whether the method is marked, or throws if it must not be. It reads unwoven code. */
  static boolean check(MethodNode method) {
    if (!isMarked(method)) {
      return false;
    } else if ((method.access & ACC_STATIC) != 0) {
      throw refusal("is static, and a class's lock is not shared. Make it an instance method");
    } else if ((method.access & ACC_SYNCHRONIZED) == 0) {
      throw refusal("is not synchronized. Make it so, or remove the annotation");
    }
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call && WAITS.contains(call.name + call.desc)) {
        throw refusal("waits, which would hold up every caller. Remove the annotation");
      }
    }
    return true;
  }

  /** A method with no code cannot be made to throw, so its mark is refused as its class loads. */
  static void warnIfBodiless(ClassNode node, MethodNode method) {
    if (isMarked(method) && (method.access & (ACC_ABSTRACT | ACC_NATIVE)) != 0) {
      System.err.printf(
          "OneHeap cannot delegate %s.%s: it has no body. Mark each synchronized implementation"
              + " @Delegated instead.%n",
          node.name.replace('/', '.'), method.name);
    }
  }

  /** A compiler copies the mark to a bridge, which only passes the call on. */
  private static boolean isMarked(MethodNode method) {
    return method.visibleAnnotations != null
        && (method.access & ACC_BRIDGE) == 0
        && method.visibleAnnotations.stream().anyMatch(mark -> mark.desc.equals(MARK));
  }

  private static UnweavableException refusal(String flaw) {
    return new UnweavableException("it is marked @Delegated but " + flaw);
  }
}
