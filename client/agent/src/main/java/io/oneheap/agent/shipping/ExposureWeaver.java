package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.Heap;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.BlockExposure;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@link BlockExposure} where a block may let others know that it is inside. */
public final class ExposureWeaver {
  private static final String CONCURRENT = "java/util/concurrent/";
  private static final String LOCKS = CONCURRENT + "locks/";
  private static final String HEAP = Type.getInternalName(Heap.class);

  private static final Set<String> TAKING = Set.of("lock", "lockInterruptibly", "tryLock");

  /** A shared lock's tell nobody, and leaving an unshared one has a hook of its own. */
  private static final Set<String> OTHER_LOCKING = Set.of("unlock", "readLock", "writeLock");

  private ExposureWeaver() {}

  /** Takes a call of the application's that may signal another thread. */
  static void weaveCall(MethodNode method, MethodInsnNode call) {
    if (call.owner.equals(HEAP)
        || takesLock(call)
        || (call.owner.startsWith(LOCKS) && OTHER_LOCKING.contains(call.name))) {
      return;
    }
    if (call.owner.startsWith(CONCURRENT)
        && call.getOpcode() != INVOKESTATIC
        && !call.name.equals("<init>")) {
      Code.withReceiver(
          method,
          call,
          Code.listOf(Code.hook(BlockExposure.class, "calling", Type.VOID_TYPE, Code.OBJECT)));
    } else {
      method.instructions.insertBefore(call, expose());
    }
  }

  /** For a method that has no such hooks, or whose locks stay held as it returns to its caller. */
  public static void weaveLocks(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && takesLock(call)) {
        method.instructions.insert(call, expose());
      }
    }
  }

  private static boolean takesLock(MethodInsnNode call) {
    return call.owner.startsWith(LOCKS) && TAKING.contains(call.name);
  }

  private static MethodInsnNode expose() {
    return Code.hook(BlockExposure.class, "expose", Type.VOID_TYPE);
  }
}
