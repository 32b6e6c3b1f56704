package io.oneheap.agent;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.NOP;

import io.oneheap.Delegated;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.delegation.DelegatedMethod;
import io.oneheap.runtime.delegation.Delegation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Starts each method that is marked {@link Delegated} with
 *
 * <pre>
 * if (Delegation.intercepts(this)) return Delegation.call(this, id, arguments);
 * </pre>
 */
final class DelegationWeaver {
  private static final String MARK = Type.getDescriptor(Delegated.class);
  private static final Set<String> WAITS = Set.of("wait()V", "wait(J)V", "wait(JI)V");

  private DelegationWeaver() {}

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

  /** Comes after the other passes, which must not take its array for the program's. */
  static void weave(ClassNode node, MethodNode method) {
    MethodNode prologue = new MethodNode();
    GeneratorAdapter code = new GeneratorAdapter(prologue, method.access, method.name, method.desc);
    Label body = new Label();
    code.loadThis();
    Code.hook(Delegation.class, "intercepts", Type.BOOLEAN_TYPE, OBJECT).accept(code);
    code.visitJumpInsn(IFEQ, body);
    code.loadThis();
    code.push(DelegatedMethod.idOf(node.name.replace('/', '.'), method.name, method.desc));
    Type[] parameters = Type.getArgumentTypes(method.desc);
    code.push(parameters.length);
    code.newArray(OBJECT);
    List<Object> locals = new ArrayList<>(List.of(node.name));
    for (int i = 0; i < parameters.length; i++) {
      code.dup();
      code.push(i);
      code.loadArg(i);
      code.valueOf(parameters[i]);
      code.arrayStore(OBJECT);
      locals.add(Code.inFrame(parameters[i]));
    }
    Code.hook(
            Delegation.class, "call", OBJECT, OBJECT, Type.LONG_TYPE, Type.getType(Object[].class))
        .accept(code);
    code.unbox(Type.getReturnType(method.desc));
    code.returnValue();
    prologue.visitLabel(body);
    prologue.visitFrame(F_NEW, locals.size(), locals.toArray(), 0, new Object[0]);
    prologue.visitInsn(NOP); // The body may start with a frame of its own.
    method.instructions.insert(prologue.instructions);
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
