package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.IdentityHashes;
import io.oneheap.runtime.sharing.StandIns;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has {@link IdentityHashes} answer for {@code Object.hashCode} and {@code identityHashCode}. */
public final class IdentityHashWeaver {
  private static final String HASH_CODE = "hashCode()I";

  private IdentityHashWeaver() {}

  static void weave(MethodNode method, Hierarchy hierarchy) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step instanceof MethodInsnNode call && asksForIdentity(call, hierarchy)) {
        method.instructions.set(call, hook());
      }
    }
  }

  public static void weaveLibrary(MethodNode method) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step instanceof MethodInsnNode call && isSystems(call)) {
        method.instructions.set(
            call, Code.hook(StandIns.class, "identityHashOf", Type.INT_TYPE, Code.OBJECT));
      }
    }
  }

  static boolean isSystems(MethodInsnNode call) {
    return call.owner.equals("java/lang/System") && call.name.equals("identityHashCode");
  }

  private static boolean asksForIdentity(MethodInsnNode call, Hierarchy hierarchy) {
    if (call.getOpcode() == INVOKESPECIAL && HASH_CODE.equals(call.name + call.desc)) {
      return hasObjectsHash(hierarchy.lineage(call.owner));
    }
    return isSystems(call);
  }

  /** Overrides {@code Object}'s method in the topmost class that can be shared. */
  static void addHashCode(ClassNode node, Hierarchy hierarchy) {
    List<Outline> ancestors = hierarchy.lineage(node.superName);
    if (ancestors.stream().noneMatch(Outline::shareable)
        && hasObjectsHash(ancestors)
        && node.methods.stream().noneMatch(each -> HASH_CODE.equals(each.name + each.desc))) {
      MethodNode method = new MethodNode(ACC_PUBLIC | ACC_SYNTHETIC, "hashCode", "()I", null, null);
      method.instructions.add(
          Code.listOf(new VarInsnNode(ALOAD, 0), hook(), new InsnNode(IRETURN)));
      node.methods.add(method);
    }
  }

  private static boolean hasObjectsHash(List<Outline> lineage) {
    return lineage.stream()
        .filter(each -> each.methods().containsKey(HASH_CODE))
        .findFirst()
        .filter(each -> each.superName() == null)
        .isPresent();
  }

  private static MethodInsnNode hook() {
    return Code.hook(IdentityHashes.class, "identityHashCode", Type.INT_TYPE, Code.OBJECT);
  }
}
