package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.H_INVOKESPECIAL;

import io.oneheap.runtime.quartz.Marks;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Sends a scheduler's calls on Quartz's {@code RAMJobStore} through {@link Marks}. */
final class QuartzWeaver {
  private static final Method AROUND =
      Method.getMethod("Object around(String, java.lang.invoke.MethodHandle, Object, Object[])");

  private QuartzWeaver() {}

  /** Follows the other passes, which have nothing to do in the methods that it adds. */
  static void weave(ClassNode node) {
    if (node.name.equals("org/quartz/simpl/RAMJobStore")) {
      for (MethodNode method : List.copyOf(node.methods)) {
        if (Marks.METHODS.contains(method.name)) {
          wrap(node, method);
        }
      }
    }
  }

  private static void wrap(ClassNode node, MethodNode original) {
    String name = original.name;
    GeneratorAdapter code =
        new GeneratorAdapter(
            original.access, new Method(name, original.desc), original.signature, null, node);
    original.name = "oneheap$" + name;
    original.access = ACC_PRIVATE | ACC_SYNTHETIC;
    code.push(name);
    code.push(new Handle(H_INVOKESPECIAL, node.name, original.name, original.desc, false));
    code.loadThis();
    code.loadArgArray();
    code.invokeStatic(Type.getType(Marks.class), AROUND);
    code.unbox(Type.getReturnType(original.desc));
    code.returnValue();
  }
}
