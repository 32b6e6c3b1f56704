package io.oneheap.agent;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.sharing.Sentinels;
import io.oneheap.runtime.sharing.StaticConstants;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Shows {@link StaticConstants} or {@link Sentinels} each object that an initializer puts in a
 * static final field.
 */
final class ConstantWeaver {
  private static final Type STRING = Type.getType(String.class);

  private ConstantWeaver() {}

  static void weave(Outline outline, MethodNode initializer) {
    Type declarer = Type.getObjectType(outline.name());
    for (AbstractInsnNode step : initializer.instructions.toArray()) {
      if (step instanceof FieldInsnNode put
          && put.getOpcode() == PUTSTATIC
          && isConstant(put, outline)) {
        initializer.instructions.insertBefore(
            put,
            Code.listOf(
                new InsnNode(DUP),
                new LdcInsnNode(declarer),
                new LdcInsnNode(put.name),
                Code.hook(
                    isSentinel(put) ? Sentinels.class : StaticConstants.class,
                    "note",
                    Type.VOID_TYPE,
                    OBJECT,
                    Type.getType(Class.class),
                    STRING)));
      }
    }
  }

  /** Tells whether a field gets a box, or a copy of a string, straight from its constructor. */
  private static boolean isSentinel(FieldInsnNode put) {
    return put.getPrevious() instanceof MethodInsnNode call
        && (ComparisonWeaver.constructsBox(call)
            || (call.owner.equals(STRING.getInternalName())
                && call.name.equals("<init>")
                && (call.desc.equals("()V") || call.desc.equals("(Ljava/lang/String;)V"))));
  }

  private static boolean isConstant(FieldInsnNode put, Outline outline) {
    Type type = Type.getType(put.desc);
    FieldNode field = put.owner.equals(outline.name()) ? outline.field(put.name, put.desc) : null;
    return field != null
        && (field.access & (ACC_FINAL | ACC_SYNTHETIC)) == ACC_FINAL
        && Code.isReference(type)
        && !(outline.isEnum() && type.getInternalName().equals(outline.name()));
  }
}
