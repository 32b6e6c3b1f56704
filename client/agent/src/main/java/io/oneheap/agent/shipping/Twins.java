package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFNULL;

import io.oneheap.agent.classfile.Code;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.shipping.Offers;
import io.oneheap.runtime.shipping.Site;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the twins of blocks and of methods have in common. */
final class Twins {
  private static final Type HANDLE = Type.getType(Handle.class);

  private static final Type CLASS = Type.getType(Class.class);
  private static final Type STRING = Type.getType(String.class);

  private Twins() {}

  /**
   * Returns an empty twin for a part of a method. Its name stays the same from one version of the
   * class to the next.
   */
  static MethodNode declare(Site.Form form, MethodNode method, int number) {
    String name = form.twinName(method.name, method.desc, number);
    MethodNode twin =
        new MethodNode(
            ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, name, LocalsCode.TWIN_DESCRIPTOR, null, null);
    twin.maxLocals = 1;
    return twin;
  }

  /**
   * Returns code that takes the locked object from the stack and leaves the twin's outputs. If the
   * section is to run in place, it jumps instead, with a null on the stack.
   *
   * @param inputs code that pushes the twin's inputs
   */
  static InsnList offer(
      String owner, MethodNode twin, Site.Form form, InsnList inputs, LabelNode inPlace) {
    InsnList code = lockToOfferOn(owner, twin, form);
    code.add(
        Code.listOf(
            new InsnNode(DUP),
            new JumpInsnNode(IFNULL, inPlace),
            new LdcInsnNode(Type.getObjectType(owner)),
            new LdcInsnNode(twin.name)));
    code.add(inputs);
    code.add(
        Code.listOf(
            Code.hook(
                Offers.class, "offer", LocalsCode.LOCALS, HANDLE, CLASS, STRING, LocalsCode.LOCALS),
            new InsnNode(DUP),
            new JumpInsnNode(IFNULL, inPlace)));
    return code;
  }

  private static InsnList lockToOfferOn(String owner, MethodNode twin, Site.Form form) {
    if (form == Site.Form.DELEGATED) {
      return Code.listOf(Code.hook(Offers.class, "forDelegated", HANDLE, Code.OBJECT));
    }
    String hook = form == Site.Form.EXPLICIT ? "forLock" : "forMonitor";
    return Code.listOf(
        new LdcInsnNode(Type.getObjectType(owner)),
        new LdcInsnNode(twin.name),
        Code.hook(Offers.class, hook, HANDLE, Code.OBJECT, CLASS, STRING));
  }
}
