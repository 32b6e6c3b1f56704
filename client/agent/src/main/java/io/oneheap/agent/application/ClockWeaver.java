package io.oneheap.agent.application;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.jvm.NanoTimeWatch;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Shows {@link NanoTimeWatch} each call of {@code System.nanoTime}. */
public final class ClockWeaver {
  private ClockWeaver() {}

  static boolean hooks(MethodInsnNode call) {
    return call.name.equals("nanoTime") && call.owner.equals("java/lang/System");
  }

  public static void weave(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && hooks(call)) {
        method.instructions.insertBefore(
            call, Code.hook(NanoTimeWatch.class, "reading", Type.VOID_TYPE));
      }
    }
  }
}
