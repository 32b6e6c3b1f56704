package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.calls.CallMoments;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Starts a new moment where a thread expects to see what others have done: where it pauses, in any
 * woven class, and where the application itself locks, reads a volatile or has {@link
 * WaitingLoops}. A library's own locks, such as a logger's, leave the moment alone.
 *
 * <p>The hook comes first, and the next read opens the moment. So it also serves a wait that
 * throws.
 */
public final class PauseWeaver {
  private static final String THREAD = "java/lang/Thread";
  private static final String CONCURRENT = "java/util/concurrent/";
  private static final Set<String> THREAD_PAUSES = Set.of("sleep", "yield", "onSpinWait", "join");

  private static final Set<String> WAITS = Set.of("()V", "(J)V", "(JI)V");

  /** How the names of the methods that wait begin, in {@code java.util.concurrent}. */
  private static final List<String> CONCURRENT_PAUSES =
      List.of(
          "acquire", "arriveAndAwait", "exchange", "park", "sleep", "take", "timed", "tryAcquire");

  private static final Set<String> JOINS =
      Set.of("get", "join", "invoke", "invokeAll", "invokeAny", "close");
  private static final List<String> TASK_ENDINGS =
      List.of("Future", "Task", "Action", "Executor", "ExecutorService", "Pool");

  private static final Set<String> LOCKINGS = Set.of("lock", "lockInterruptibly", "tryLock");

  /** Parts of the names of an atomic's methods that read it. */
  private static final List<String> ATOMIC_READS = List.of("get", "Get", "ompareAnd", "Value");

  /** The methods that ask, without waiting, what another thread has done. */
  private static final Set<String> POLLS =
      Set.of(
          "poll",
          "pollFirst",
          "pollLast",
          "peek",
          "drainTo",
          "isDone",
          "getNow",
          "getCount",
          "isAlive",
          "isTerminated");

  private static final Set<String> PLAIN_INTERFACES =
      Set.of("java/util/Queue", "java/util/Deque", "java/lang/AutoCloseable");

  private PauseWeaver() {}

  /** Tells whether a call waits, if {@code owner} declares its method. */
  static boolean pauses(String owner, String name, String descriptor) {
    if (name.startsWith("await")) {
      return true; // Whoever declares it. A library's latch, for one, inherits it under its own
      // name.
    } else if (owner.startsWith(CONCURRENT)) {
      return CONCURRENT_PAUSES.stream().anyMatch(name::startsWith)
          || (name.startsWith("poll") && descriptor.contains("TimeUnit"))
          || joinsTask(owner, name);
    }
    return name.equals("wait")
        ? WAITS.contains(descriptor)
        : owner.equals(THREAD) && THREAD_PAUSES.contains(name);
  }

  private static boolean joinsTask(String owner, String name) {
    return JOINS.contains(name)
        && owner.startsWith(CONCURRENT)
        && TASK_ENDINGS.stream().anyMatch(owner::endsWith);
  }

  /** Precedes the passes that replace calls and fields. */
  public static void weaveLibrary(MethodNode method) {
    AbstractInsnNode[] all = method.instructions.toArray();
    boolean awaits =
        Arrays.stream(all)
            .anyMatch(each -> each instanceof MethodInsnNode call && call.name.startsWith("await"));
    for (AbstractInsnNode instruction : all) {
      if (instruction instanceof MethodInsnNode call) {
        weavePause(method, call, call.owner);
        if (awaits && (call.name.equals("getCount") || call.name.equals("isDone"))) {
          method.instructions.insertBefore(call, renewal()); // It skips a wait that is over.
        }
      }
    }
  }

  /** Precedes the passes that replace calls, fields and monitors. */
  static void weaveApplication(MethodNode method, Hierarchy hierarchy) {
    for (AbstractInsnNode place : WaitingLoops.renewalsIn(method)) {
      method.instructions.insertBefore(place, hook("pause"));
    }
    if ((method.access & ACC_SYNCHRONIZED) != 0) {
      method.instructions.insert(renewal());
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call) {
        weavePause(method, call, declarerOf(call, hierarchy));
        weavePoll(method, call);
      }
      if (instruction.getOpcode() == MONITORENTER) {
        method.instructions.insertBefore(startOfLocking(instruction), renewal());
      } else if (synchronizes(instruction, hierarchy)) {
        method.instructions.insertBefore(instruction, renewal());
      }
    }
  }

  /** A subclass, such as one of {@code Thread}, calls what it inherits by its own name. */
  private static String declarerOf(MethodInsnNode call, Hierarchy hierarchy) {
    boolean mayMatter =
        THREAD_PAUSES.contains(call.name)
            || JOINS.contains(call.name)
            || POLLS.contains(call.name)
            || LOCKINGS.contains(call.name)
            || CONCURRENT_PAUSES.stream().anyMatch(call.name::startsWith);
    return mayMatter ? hierarchy.unwovenDeclarer(call).orElse("") : call.owner;
  }

  /** Behind a plain interface, only the receiver can tell whether a call meets other threads. */
  private static void weavePoll(MethodNode method, MethodInsnNode call) {
    boolean mayMeet = POLLS.contains(call.name) || call.name.equals("close");
    if (mayMeet && PLAIN_INTERFACES.contains(call.owner) && call.desc.startsWith("()")) {
      method.instructions.insertBefore(
          call,
          Code.listOf(
              new InsnNode(DUP),
              Code.hook(CallMoments.class, "renewIfConcurrent", Type.VOID_TYPE, Code.OBJECT)));
    }
  }

  private static void weavePause(MethodNode method, MethodInsnNode call, String declarer) {
    if (pauses(declarer, call.name, call.desc)) {
      method.instructions.insertBefore(call, hook("pause"));
    }
    if (joinsTask(declarer, call.name)) {
      // A thread that joins a task may run others meanwhile, whose reads open a moment.
      method.instructions.insert(call, renewal());
    }
  }

  /** The {@link MonitorWeaver} needs the instructions that lead up to a lock to stay together. */
  static AbstractInsnNode startOfLocking(AbstractInsnNode enter) {
    AbstractInsnNode variable = enter.getPrevious();
    return variable.getOpcode() == ASTORE && variable.getPrevious().getOpcode() == DUP
        ? variable.getPrevious()
        : variable;
  }

  private static boolean synchronizes(AbstractInsnNode instruction, Hierarchy hierarchy) {
    if (instruction instanceof MethodInsnNode call) {
      if (POLLS.contains(call.name)) {
        return polls(call, hierarchy);
      }
      String declarer = declarerOf(call, hierarchy);
      return call.owner.startsWith(CONCURRENT + "atomic/")
          ? ATOMIC_READS.stream().anyMatch(call.name::contains)
          : declarer.startsWith(CONCURRENT + "locks/") && LOCKINGS.contains(call.name);
    }
    return instruction instanceof FieldInsnNode read
        && (read.getOpcode() == GETFIELD || read.getOpcode() == GETSTATIC)
        && hierarchy.declarerIfVolatile(read) != null;
  }

  /** Tells whether a call asks, without waiting, what another thread has done. */
  static boolean polls(MethodInsnNode call, Hierarchy hierarchy) {
    String declarer = POLLS.contains(call.name) ? declarerOf(call, hierarchy) : "";
    return declarer.startsWith(CONCURRENT) || declarer.equals(THREAD);
  }

  private static MethodInsnNode renewal() {
    return hook("renew");
  }

  private static MethodInsnNode hook(String name) {
    return Code.hook(CallMoments.class, name, Type.VOID_TYPE);
  }
}
