package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.ObjectCopies;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.commons.SerialVersionUIDAdder;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes Java serialization write the same bytes for a class, woven or not, shared or not. */
final class SerializationWeaver {
  private static final String NAME = "writeReplace";
  private static final String DESCRIPTOR = "()Ljava/lang/Object;";

  private final Hierarchy hierarchy;
  private final Outline outline;
  private final boolean serializable;

  SerializationWeaver(Hierarchy hierarchy, Outline outline) {
    this.hierarchy = hierarchy;
    this.outline = outline;
    this.serializable =
        hierarchy
            .findSupertype(outline.name(), each -> each.name().equals("java/io/Serializable"))
            .isPresent();
  }

  /** The default serialVersionUID is a hash of the members, which weaving changes. */
  ClassVisitor keepingVersionUid(ClassVisitor node) {
    boolean hasDefault = !"java/lang/Record".equals(outline.superName());
    return serializable && hasDefault && !outline.isInterface()
        ? new SerialVersionUIDAdder(ASM9, node) {
          @Override
          protected void addSVUID(long version) {
            int access = ACC_STATIC | ACC_FINAL | ACC_SYNTHETIC;
            cv.visitField(access, "serialVersionUID", "J", null, version).visitEnd();
          }
        }
        : node;
  }

  /** Serialization reads real fields, so it must be given an unshared copy. */
  void addWriteReplace(ClassNode node) {
    if (serializable && !hasWriteReplace()) {
      MethodNode method = new MethodNode(ACC_PRIVATE | ACC_SYNTHETIC, NAME, DESCRIPTOR, null, null);
      method.instructions = Code.listOf(new VarInsnNode(ALOAD, 0), new InsnNode(ARETURN));
      node.methods.add(method);
    }
    for (MethodNode method : node.methods) {
      if (method.name.equals(NAME) && method.desc.equals(DESCRIPTOR)) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
          if (instruction.getOpcode() == ARETURN) {
            method.instructions.insertBefore(
                instruction, Code.hook(ObjectCopies.class, "forSerialization", OBJECT, OBJECT));
          }
        }
      }
    }
  }

  private boolean hasWriteReplace() {
    for (Outline each : hierarchy.lineage(outline.name())) {
      Integer access = each.methods().get(NAME + DESCRIPTOR);
      if (access != null) {
        return each.name().equals(outline.name()) || (access & ACC_PRIVATE) == 0;
      }
    }
    return false;
  }
}
