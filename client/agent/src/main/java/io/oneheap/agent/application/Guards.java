package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.sharing.Unwoven;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Makes code that cannot be woven throw when it meets a shared object, and run for all others. */
public final class Guards {
  /** What each array store takes, from {@code IASTORE} on. */
  private static final Type[] STORED = Type.getArgumentTypes("(IJFDLjava/lang/Object;III)V");

  private Guards() {}

  public static void guardElements(MethodNode method, String where) {
    String why =
        where
            + ", whose class file is older than Java 7's or has lost its stack maps. Pass array.clone()";
    for (AbstractInsnNode access : method.instructions.toArray()) {
      int opcode = access.getOpcode();
      boolean stores = opcode >= IASTORE && opcode <= SASTORE;
      if (stores || (opcode >= IALOAD && opcode <= SALOAD)) {
        InsnList guard = Code.listOf(new InsnNode(DUP2), new InsnNode(POP));
        guard.add(refusal(why));
        if (stores) {
          Temporary value = Temporary.in(method, STORED[opcode - IASTORE]);
          guard.insert(value.store());
          guard.add(value.load());
        }
        method.instructions.insertBefore(access, guard);
      }
    }
  }

  public static void guardMonitors(MethodNode method, String where) {
    String why = where + ", which locks in a way that OneHeap cannot weave. Pass a copy";
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == MONITORENTER) {
        InsnList guard = refusal(why);
        guard.insert(new InsnNode(DUP));
        method.instructions.insertBefore(instruction, guard);
      }
    }
  }

  private static InsnList refusal(String why) {
    return Code.listOf(
        new LdcInsnNode(why),
        Code.hook(Unwoven.class, "refuse", Type.VOID_TYPE, OBJECT, Type.getType(String.class)));
  }
}
