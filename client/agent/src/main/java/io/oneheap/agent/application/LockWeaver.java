package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.sharing.PlainLocks;
import io.oneheap.runtime.sharing.ThreadLocks;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells the runtime where a thread takes and leaves an unshared lock that is no woven monitor.
 * Calls match by name, whoever declares them, and {@link PlainLocks} looks at the receiver.
 */
public final class LockWeaver {
  private static final String TIME = "JLjava/util/concurrent/TimeUnit;";
  private static final String CONVERTS = "tryConvertToWriteLock";

  private static final Set<String> TAKING =
      Set.of(
          "lock()V",
          "lockInterruptibly()V",
          "tryLock()Z",
          "tryLock(" + TIME + ")Z",
          "writeLock()J",
          "writeLockInterruptibly()J",
          "tryWriteLock()J",
          "tryWriteLock(" + TIME + ")J",
          CONVERTS + "(J)J",
          "acquire()V",
          "acquire(I)V",
          "acquireUninterruptibly()V",
          "acquireUninterruptibly(I)V",
          "tryAcquire()Z",
          "tryAcquire(I)Z",
          "tryAcquire(" + TIME + ")Z",
          "tryAcquire(I" + TIME + ")Z");

  private static final Set<String> LEAVING =
      Set.of(
          "unlock()V",
          "unlock(J)V",
          "unlockWrite(J)V",
          "tryUnlockWrite()Z",
          "tryConvertToReadLock(J)J",
          "tryConvertToOptimisticRead(J)J",
          "release()V",
          "release(I)V");

  /** How the names of function types end, in the JDK and in libraries, and their methods. */
  private static final List<String> FUNCTIONS =
      List.of("Runnable", "Callable", "Supplier", "Function", "Consumer", "Function0", "Function1");

  static final List<String> CALLING_BACK =
      List.of("run", "call", "get", "apply", "accept", "invoke");

  /** Tomcat holds a connection's lock for the whole of each request, and it guards no data. */
  private static final List<String> SERVERS = List.of("org/apache/tomcat/", "org/apache/coyote/");

  private LockWeaver() {}

  static boolean hooks(String name, String descriptor) {
    return TAKING.contains(name + descriptor) || LEAVING.contains(name + descriptor);
  }

  /** Tells whether a call runs a function that the caller was handed. */
  static boolean callsBack(String owner, String name) {
    return owner.startsWith("java/util/function/")
        || (CALLING_BACK.contains(name) && FUNCTIONS.stream().anyMatch(owner::endsWith));
  }

  /** A library's synchronized method is not woven, but may run the application's code. */
  public static void weaveLibrary(String owner, MethodNode method, boolean callsBack) {
    if (SERVERS.stream().noneMatch(owner::startsWith)) {
      weave(method, callsBack && (method.access & ACC_SYNCHRONIZED) != 0);
    }
  }

  /** With {@code isLocked}, the whole method counts as being under an unshared lock. */
  static void weave(MethodNode method, boolean isLocked) {
    Temporary cell =
        takesAndReleasesAPermit(method)
            ? Bracket.weave(method, Code.listOf(Code.hook(PlainLocks.class, "enter", Bracket.CELL)))
            : null;
    boolean converts = false;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && call.getOpcode() != INVOKESTATIC) {
        weave(method, call, cell);
        converts |= call.name.equals(CONVERTS); // That vouches for the reads before it too.
      }
    }
    if (isLocked || (converts && !method.name.equals("<init>"))) {
      Bracket.weave(method, Code.listOf(Code.hook(ThreadLocks.class, "enterClass", Bracket.CELL)));
    }
  }

  private static boolean takesAndReleasesAPermit(MethodNode method) {
    boolean takes = false;
    boolean releases = false;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call && call.owner.endsWith("Semaphore")) {
        takes |= TAKING.contains(call.name + call.desc);
        releases |= LEAVING.contains(call.name + call.desc);
      }
    }
    return takes && releases && !method.name.equals("<init>");
  }

  private static void weave(MethodNode method, MethodInsnNode call, @Nullable Temporary cell) {
    if (LEAVING.contains(call.name + call.desc)) {
      Code.withReceiver(method, call, Code.listOf(hook("leaves", Code.OBJECT)));
    } else if (call.name.startsWith("await")
        && call.owner.equals("java/util/concurrent/locks/Condition")) {
      Code.withReceiver(method, call, Code.listOf(hook("awaits", Code.OBJECT)));
    } else if (TAKING.contains(call.name + call.desc)) {
      Temporary receiver = Temporary.in(method, Code.OBJECT);
      Code.withReceiver(method, call, Code.listOf(receiver.store()));
      InsnList after = successOf(call);
      after.add(receiver.load());
      after.add(cell == null ? new InsnNode(ACONST_NULL) : cell.load());
      after.add(hook("tried", Type.INT_TYPE, Code.OBJECT, Bracket.CELL));
      method.instructions.insert(call, after);
    }
  }

  /** Pushes a number that is 0 if the call has not got its lock. */
  private static InsnList successOf(MethodInsnNode call) {
    return switch (Type.getReturnType(call.desc).getSort()) {
      case Type.VOID -> Code.listOf(new InsnNode(ICONST_1));
      case Type.BOOLEAN -> Code.listOf(new InsnNode(DUP));
      default -> Code.listOf(new InsnNode(DUP2), new InsnNode(LCONST_0), new InsnNode(LCMP));
    };
  }

  private static MethodInsnNode hook(String name, Type... parameters) {
    return Code.hook(PlainLocks.class, name, Type.VOID_TYPE, parameters);
  }
}
