package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.NULL;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.TOP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.shipping.Locals;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Code that moves values into and out of a {@link Locals}. Types are the verifier's. */
final class LocalsCode {
  static final Type LOCALS = Type.getType(Locals.class);
  static final String TWIN_DESCRIPTOR = Type.getMethodDescriptor(LOCALS, LOCALS);

  private LocalsCode() {}

  /** Pushes an empty one. */
  static MethodInsnNode create() {
    return Code.hook(Locals.class, "empty", LOCALS);
  }

  /** Adds a variable to the one on the stack, and leaves that there. */
  static InsnList add(Object type, int variable) {
    Type erased = erased(type);
    return Code.listOf(
        new VarInsnNode(erased.getOpcode(ILOAD), variable), call("add", LOCALS, erased));
  }

  /** Replaces the one on the stack with its next value. */
  static InsnList next(Object type) {
    Type erased = erased(type);
    InsnList code = Code.listOf(call("next" + Code.suffix(erased), erased));
    if (NULL.equals(type)) {
      code.add(Code.listOf(new InsnNode(POP), new InsnNode(ACONST_NULL)));
    } else if (type instanceof String name && !name.equals(Code.OBJECT.getInternalName())) {
      code.add(new TypeInsnNode(CHECKCAST, name));
    }
    return code;
  }

  /** Sets a variable to the next value of the one on the stack, and leaves that there. */
  static InsnList restore(Object type, int variable) {
    InsnList code = next(type);
    code.insert(new InsnNode(DUP));
    code.add(new VarInsnNode(erased(type).getOpcode(ISTORE), variable));
    return code;
  }

  /** Sets a variable that nothing reads, but that a frame may list. */
  static InsnList blank(Object type, int variable) {
    if (TOP.equals(type)) {
      return new InsnList();
    }
    Type erased = erased(type);
    int zero =
        switch (erased.getSort()) {
          case Type.INT -> ICONST_0;
          case Type.LONG -> LCONST_0;
          case Type.FLOAT -> FCONST_0;
          case Type.DOUBLE -> DCONST_0;
          default -> ACONST_NULL;
        };
    return Code.listOf(new InsnNode(zero), new VarInsnNode(erased.getOpcode(ISTORE), variable));
  }

  static MethodInsnNode call(String name, Type result, Type... parameters) {
    String descriptor = Type.getMethodDescriptor(result, parameters);
    return new MethodInsnNode(INVOKEVIRTUAL, LOCALS.getInternalName(), name, descriptor, false);
  }

  private static Type erased(Object type) {
    return Code.erased(Types.typeOf(type));
  }
}
