package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.shipping.Site;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Starts a synchronized method with
 *
 * <pre>
 * if (offer(twin, this, arguments) is taken) return its result;
 * </pre>
 *
 * <p>The twin only calls the method, which then finds that it has its lock.
 */
final class MethodOutliner {
  private MethodOutliner() {}

  /** Returns the twin. Comes after the other passes, so that the offer is outside the lock. */
  static MethodNode weave(String owner, MethodNode method, Site.Form form) {
    List<Object> parameters = new ArrayList<>(List.of(owner));
    InsnList inputs = Code.listOf(LocalsCode.create());
    inputs.add(LocalsCode.add(owner, 0));
    int variable = 1;
    for (Type parameter : Type.getArgumentTypes(method.desc)) {
      parameters.add(Code.inFrame(parameter));
      inputs.add(LocalsCode.add(Code.inFrame(parameter), variable));
      variable += parameter.getSize();
    }
    MethodNode twin = twinOf(owner, method, form, parameters);
    LabelNode inPlace = new LabelNode();
    InsnList code = Code.listOf(new VarInsnNode(ALOAD, 0));
    code.add(Twins.offer(owner, twin, form, inputs, inPlace));
    Type result = Type.getReturnType(method.desc);
    if (result.getSize() > 0) {
      code.add(LocalsCode.next(Code.inFrame(result)));
    }
    Object[] stack = {Code.OBJECT.getInternalName()};
    code.add(
        Code.listOf(
            new InsnNode(result.getOpcode(IRETURN)),
            inPlace,
            new FrameNode(F_NEW, parameters.size(), parameters.toArray(), 1, stack),
            new InsnNode(POP)));
    method.instructions.insert(code);
    return twin;
  }

  private static MethodNode twinOf(
      String owner, MethodNode method, Site.Form form, List<Object> parameters) {
    MethodNode twin = Twins.declare(form, method, 0);
    InsnList code = twin.instructions;
    code.add(LocalsCode.create());
    for (Object parameter : parameters) {
      code.add(new VarInsnNode(ALOAD, 0));
      code.add(LocalsCode.next(parameter));
    }
    // Not virtual: the call may have come from an override, through super.
    code.add(new MethodInsnNode(INVOKESPECIAL, owner, method.name, method.desc, false));
    Type result = Type.getReturnType(method.desc);
    if (result.getSize() > 0) {
      Type value = Code.erased(Types.typeOf(Code.inFrame(result)));
      code.add(LocalsCode.call("add", LocalsCode.LOCALS, value));
    }
    code.add(new InsnNode(ARETURN));
    return twin;
  }
}
