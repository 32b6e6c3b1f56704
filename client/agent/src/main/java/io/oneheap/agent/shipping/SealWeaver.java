package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.sharing.Seals;
import io.oneheap.runtime.shipping.ReadOnlyBodies;
import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Adds what a rendering's {@link Seals seal} needs in one class, beyond shipping's guards. */
final class SealWeaver {
  private final String owner;
  private final Checks checks;

  /** By the synchronized method, or by the instruction that takes the lock. */
  private final Map<Object, ReadOnlyProof> proofs = new HashMap<>();

  /** Reads the class before any pass has rewritten its code. */
  SealWeaver(ClassNode node, Checks checks, Hierarchy hierarchy) {
    this.owner = node.name;
    this.checks = checks;
    for (MethodNode method : node.methods) {
      if ((method.access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
        proofs.computeIfAbsent(method, any -> ReadOnlyProof.of(method, null, checks, hierarchy));
      }
      for (AbstractInsnNode each : method.instructions) {
        if (ReadOnlyProof.takesLock(each) && !method.name.startsWith("<")) {
          proofs.computeIfAbsent(each, any -> ReadOnlyProof.of(method, each, checks, hierarchy));
        }
      }
    }
  }

  /** Announces each block that only reads. */
  void weaveBlocks(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      ReadOnlyProof proof = ReadOnlyProof.takesLock(instruction) ? proofs.get(instruction) : null;
      if (proof != null) {
        new GuardWeaver(method).insertBefore(instruction, announce(proof));
      }
    }
  }

  /** Does the same for a synchronized method. Comes last, so as to be outside its lock. */
  void weaveEntry(MethodNode method) {
    ReadOnlyProof proof = proofs.get(method);
    if (proof != null) {
      method.instructions.insert(announce(proof));
    }
    method.instructions.insert(
        Code.listOf(
            new VarInsnNode(ALOAD, 0),
            Code.hook(Seals.class, "locking", Type.VOID_TYPE, Code.OBJECT)));
  }

  /** Unless the proof starts from the receiver, this needs the lock on top of the stack. */
  private static InsnList announce(ReadOnlyProof proof) {
    return Code.listOf(
        proof.startsFromThis() ? new VarInsnNode(ALOAD, 0) : new InsnNode(DUP),
        new LdcInsnNode(proof.assumptions()),
        Code.hook(
            ReadOnlyBodies.class,
            "entering",
            Type.VOID_TYPE,
            Code.OBJECT,
            Type.getType(String.class)));
  }

  /**
   * A static initialiser has no guards, so it breaks the seal as it begins if it would need one.
   */
  void weaveInitialiser(MethodNode initialiser) {
    for (AbstractInsnNode instruction : initialiser.instructions) {
      boolean isOwn = instruction instanceof FieldInsnNode field && field.owner.equals(owner);
      Check check = isOwn ? null : checks.of(instruction);
      if (check instanceof Check.Trap
          || check instanceof Check.Clock
          || check instanceof Check.Constant) {
        initialiser.instructions.insert(Code.hook(Seals.class, "breakOpen", Type.VOID_TYPE));
        return;
      }
    }
  }
}
