package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;

import io.oneheap.agent.classfile.Code;
import io.oneheap.node.host.VirtualSleep;
import io.oneheap.runtime.jvm.JdkInternals;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has {@code LockSupport.unpark} show {@link VirtualSleep} each unpark of a virtual thread. */
public final class UnparkWeaver {
  private UnparkWeaver() {}

  /** Returns what reads a virtual thread's permit. It throws on a JDK that has no such threads. */
  public static Predicate<Thread> connect() throws ReflectiveOperationException {
    Consumer<Thread> before = VirtualSleep::beforeUnpark;
    Consumer<Thread> after = VirtualSleep::afterUnpark;
    // A class loader may unpark, so all that these call is linked first.
    before.andThen(after).accept(Thread.currentThread());
    Bridge.BEFORE_UNPARK.set(before);
    Bridge.AFTER_UNPARK.set(after);
    // Initialising that class would start the scheduler, before the program has set it up.
    Class<?> type = Class.forName("java.lang.VirtualThread", false, null);
    long offset = JdkInternals.offsetOf(type.getDeclaredField("parkPermit"));
    return thread -> JdkInternals.byteAt(type.cast(thread), offset) != 0;
  }

  public static void weave(MethodNode unpark) {
    for (AbstractInsnNode step : unpark.instructions.toArray()) {
      if (step instanceof MethodInsnNode call && call.name.equals("unparkVirtualThread")) {
        unpark.instructions.insertBefore(step, tell(Bridge.BEFORE_UNPARK));
        unpark.instructions.insert(step, tell(Bridge.AFTER_UNPARK));
      }
    }
  }

  private static InsnList tell(Bridge hook) {
    return Code.listOf(hook.load(), new VarInsnNode(ALOAD, 0), hook.call());
  }
}
