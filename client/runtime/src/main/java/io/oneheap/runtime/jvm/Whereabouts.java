package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.NEW;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the operands that may be an object under construction, or an array or a library's object
 * that wraps it. Those are any of its class, and any that such a one is seen to flow into. For one
 * thread.
 */
final class Whereabouts {
  /** Nothing of these classes leads to the object. */
  private static final Set<String> PLAIN = Set.of("java/lang/String", "java/lang/Class");

  private final OwnCode own;
  private final Origins origins;
  private final Set<AbstractInsnNode> makers = new HashSet<>();

  /** Names and descriptors: of the fields that keep it, and of the methods that return it. */
  private final Set<String> members = new HashSet<>();

  /** The same, of the methods that are given it. */
  private final Set<String> takers = new HashSet<>();

  Whereabouts(OwnCode own, Origins origins) {
    this.own = own;
    this.origins = origins;
  }

  /** Grows with each finding. */
  int size() {
    return makers.size() + members.size() + takers.size();
  }

  boolean include(MethodNode method, Set<AbstractInsnNode> operand) {
    return operand.stream().anyMatch(maker -> gives(method, maker));
  }

  void noteTaker(Call call) {
    takers.add(call.name() + call.descriptor());
  }

  /** Notes where a step puts the object, given that one of its operands may be it. */
  void follow(MethodNode method, AbstractInsnNode step) {
    List<Set<AbstractInsnNode>> operands = origins.ofOperands(method, step);
    if (step instanceof FieldInsnNode store) {
      members.add(store.name + store.desc);
    } else if (step.getOpcode() == ARETURN) {
      members.add(method.name + method.desc);
    } else if (step instanceof InvokeDynamicInsnNode) {
      Call.in(step).forEach(this::noteTaker);
    } else if (step instanceof MethodInsnNode call && isOwnCode(call.owner)) {
      int arguments = Type.getArgumentCount(call.desc);
      if (operands.stream().skip(operands.size() - arguments).anyMatch(it -> include(method, it))) {
        Call.in(step).forEach(this::noteTaker);
      }
    } else {
      operands.get(0).stream().filter(Whereabouts::makesWrapper).forEach(makers::add);
      if (!(step instanceof MethodInsnNode call) || mayLeadOn(Type.getReturnType(call.desc))) {
        makers.add(step);
      }
    }
  }

  private boolean gives(MethodNode method, AbstractInsnNode maker) {
    if (maker instanceof Origins.Parameter parameter) {
      boolean isThis = parameter.var == 0 && (method.access & ACC_STATIC) == 0;
      boolean isTaker = takers.contains(method.name + method.desc);
      // A constructor's argument is older than the object, unless it is seen to be given that.
      return isThis
          ? own.methods().anyMatch(method::equals)
          : (isOwnClass(parameter.type) && (isTaker || !method.name.equals("<init>")))
              || (isTaker && parameter.type.getDescriptor().endsWith("Ljava/lang/Object;"));
    } else if (maker instanceof FieldInsnNode read) {
      return isOwnClass(Type.getType(read.desc)) || members.contains(read.name + read.desc);
    } else if (maker instanceof MethodInsnNode call) {
      return isOwnClass(Type.getReturnType(call.desc))
          || (isOwnCode(call.owner)
              ? members.contains(call.name + call.desc)
              : makers.contains(call));
    } else if (maker.getOpcode() == CHECKCAST) {
      String cast = ((TypeInsnNode) maker).desc;
      return own.has(cast) || (makers.contains(maker) && !PLAIN.contains(cast));
    }
    return makers.contains(maker);
  }

  private boolean isOwnClass(Type type) {
    return own.has(type.getInternalName());
  }

  private boolean isOwnCode(String className) {
    return own.has(className) || Installation.get().packages().contain(className);
  }

  private static boolean mayLeadOn(Type type) {
    return type.getSort() >= Type.ARRAY && !PLAIN.contains(type.getInternalName());
  }

  private static boolean makesWrapper(AbstractInsnNode step) {
    return step.getOpcode() == ANEWARRAY
        || (step.getOpcode() == NEW
            && !Installation.get().packages().contain(((TypeInsnNode) step).desc));
  }
}
