package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has {@code Enum.hashCode} ask {@link io.oneheap.runtime.types.EnumHashes} first. */
public final class EnumWeaver {
  private EnumWeaver() {}

  public static void weave(MethodNode hashCode) {
    LabelNode usual = new LabelNode();
    hashCode.instructions.insert(
        Code.listOf(
            Bridge.ENUM_HASH.load(),
            new VarInsnNode(ALOAD, 0),
            new MethodInsnNode(
                INVOKEINTERFACE,
                "java/util/function/ToIntFunction",
                "applyAsInt",
                "(Ljava/lang/Object;)I"),
            new InsnNode(DUP),
            new JumpInsnNode(IFEQ, usual),
            new InsnNode(IRETURN),
            usual,
            new InsnNode(POP)));
  }
}
