package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import io.oneheap.agent.classfile.ArrayCallees;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.shipping.TimedCallWeaver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns a method reference such as {@code Arrays::sort} into a lambda, so that the call is woven as
 * part of its class. The JVM's class for any other reference is woven only as a library is.
 */
public final class MethodReferences {
  private static final Map<Integer, Integer> OPCODES_BY_TAG =
      Map.of(
          H_INVOKESTATIC, INVOKESTATIC,
          H_INVOKEVIRTUAL, INVOKEVIRTUAL,
          H_INVOKEINTERFACE, INVOKEINTERFACE,
          H_NEWINVOKESPECIAL, INVOKESPECIAL);

  private MethodReferences() {}

  /** Takes a test for the calls that a shipped section must not make unnoticed. */
  public static void expose(
      ClassNode node, Hierarchy hierarchy, Predicate<MethodInsnNode> needsGuard) {
    if (hierarchy.keepsMembers()) {
      return;
    }
    for (MethodNode method : List.copyOf(node.methods)) {
      // Such a section can only come by a lambda that it has not made if that can be shared.
      Predicate<MethodInsnNode> guarded = needsGuard.and(any -> OrderWeaver.isMaker(method));
      for (AbstractInsnNode instruction : method.instructions) {
        // Serializable lambdas use altMetafactory, and are found again by their target's name.
        if (instruction instanceof InvokeDynamicInsnNode site
            && site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
            && site.bsm.getName().equals("metafactory")) {
          expose(node, hierarchy, site, guarded);
        }
      }
    }
  }

  private static void expose(
      ClassNode node,
      Hierarchy hierarchy,
      InvokeDynamicInsnNode site,
      Predicate<MethodInsnNode> guarded) {
    Handle target = (Handle) site.bsmArgs[1];
    Integer opcode = OPCODES_BY_TAG.get(target.getTag());
    if (opcode == null) {
      return;
    }
    MethodInsnNode call =
        new MethodInsnNode(
            opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    boolean passesArrays =
        (ArrayCallees.takesArray(call.desc)
                || ArrayCallees.takesArrayAsObject(call.owner, call.name, call.desc))
            && hierarchy.unwovenDeclarer(call).isPresent();
    if (passesArrays
        || MonitorWeaver.hooks(call)
        || ReflectionWeaver.hooks(call)
        || ListingWeaver.hooks(call)
        || (hierarchy.isNamed(node.name)
            && (TimedCallWeaver.hooks(call) || OutsideWeaver.hooksReference(call)))
        || guarded.test(call)) {
      MethodNode lambda = lambda("oneheap$lambda$" + node.methods.size(), site, call);
      node.methods.add(lambda);
      boolean inInterface = (node.access & ACC_INTERFACE) != 0;
      site.bsmArgs[1] =
          new Handle(H_INVOKESTATIC, node.name, lambda.name, lambda.desc, inInterface);
    }
  }

  private static MethodNode lambda(String name, InvokeDynamicInsnNode site, MethodInsnNode call) {
    Type owner = Type.getObjectType(call.owner);
    boolean constructs = call.getOpcode() == INVOKESPECIAL;
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (!constructs && call.getOpcode() != INVOKESTATIC) {
      // A captured receiver must have exactly the type that the call site gives it.
      Type[] captured = Type.getArgumentTypes(site.desc);
      parameters.add(0, captured.length > 0 ? captured[0] : owner);
    }
    Type result = constructs ? owner : Type.getReturnType(call.desc);
    String descriptor = Type.getMethodDescriptor(result, parameters.toArray(Type[]::new));
    MethodNode lambda =
        new MethodNode(ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, name, descriptor, null, null);
    lambda.maxLocals = parameters.stream().mapToInt(Type::getSize).sum();
    lambda.maxStack = lambda.maxLocals + 2;
    GeneratorAdapter code = new GeneratorAdapter(lambda, lambda.access, name, descriptor);
    if (constructs) {
      code.newInstance(owner);
      code.dup();
    }
    code.loadArgs();
    call.accept(code);
    code.returnValue();
    return lambda;
  }
}
