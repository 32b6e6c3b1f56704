package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A method as some code names it. An override may run instead, if the call is virtual. */
record Call(String owner, String name, String descriptor, boolean isVirtual) {
  /** Returns what a step calls, or makes a lambda or a method reference of. */
  static Stream<Call> in(AbstractInsnNode step) {
    if (step instanceof InvokeDynamicInsnNode lambda) {
      return Stream.of(lambda.bsmArgs)
          .filter(it -> it instanceof Handle handle && handle.getTag() >= H_INVOKEVIRTUAL)
          .map(it -> of((Handle) it));
    }
    boolean isVirtual = step.getOpcode() == INVOKEVIRTUAL || step.getOpcode() == INVOKEINTERFACE;
    return step instanceof MethodInsnNode call
        ? Stream.of(new Call(call.owner, call.name, call.desc, isVirtual))
        : Stream.empty();
  }

  private static Call of(Handle body) {
    boolean isVirtual = body.getTag() == H_INVOKEVIRTUAL || body.getTag() == H_INVOKEINTERFACE;
    return new Call(body.getOwner(), body.getName(), body.getDesc(), isVirtual);
  }

  boolean constructs() {
    return name.equals("<init>");
  }

  boolean fits(MethodNode method) {
    return method.name.equals(name) && method.desc.equals(descriptor);
  }

  /** Returns the internal names of the parameters' classes, or of their elements' for arrays. */
  Stream<String> parameters() {
    return Stream.of(Type.getArgumentTypes(descriptor))
        .map(type -> type.getSort() == Type.ARRAY ? type.getElementType() : type)
        .filter(type -> type.getSort() == Type.OBJECT)
        .map(Type::getInternalName);
  }
}
