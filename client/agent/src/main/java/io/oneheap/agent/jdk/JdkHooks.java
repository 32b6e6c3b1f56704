package io.oneheap.agent.jdk;

import io.oneheap.HeapSetupException;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.jvm.JdkInternals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The hooks that the JDK's classes must have once they are woven. The weavers find their places by
 * private names, so on another JDK they could find none, and a program would go wrong in silence.
 */
public final class JdkHooks {
  private static final String CONCURRENT = "java.util.concurrent.";
  private static final String FUTURE = CONCURRENT + "CompletableFuture";

  /** Stands for any method of a class, where the name is not the same in every JDK. */
  private static final String ANY = "*";

  private record Place(Bridge hook, String method) {}

  /** By the class's name. */
  private static final Map<String, List<Place>> REQUIRED = new ConcurrentHashMap<>();

  private JdkHooks() {}

  /** Fills the table, once, before any class is woven. It throws if the JDK lacks a class. */
  public static void list() {
    requireOfLoading();
    requireOfPools();
    requireOfFutures();
    requireOfReflection();
    requireOfCalls();
    requireOfArrays();
  }

  /** Returns the woven class file, or throws if it lacks a hook. */
  public static byte[] checked(Class<?> type, byte[] woven) {
    List<Place> places = REQUIRED.get(type.getName());
    if (places != null) {
      ClassNode node = new ClassNode();
      new ClassReader(woven).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      for (Place place : places) {
        if (!has(node, place)) {
          throw new UnweavableException(
              type.getName() + "." + place.method + " has no place for the hook " + place.hook);
        }
      }
    }
    return woven;
  }

  public static HeapSetupException refusal(Throwable cause) {
    return new HeapSetupException(
        "The OneHeap agent cannot rewrite the classes of %s %s (%s). Use HotSpot 17, 21 or 25."
            .formatted(System.getProperty("java.vm.name"), Runtime.version(), cause));
  }

  private static boolean has(ClassNode node, Place place) {
    FieldInsnNode load = place.hook.load();
    for (MethodNode method : node.methods) {
      if (place.method.equals(ANY) || place.method.equals(method.name)) {
        for (AbstractInsnNode step : method.instructions) {
          if (step instanceof FieldInsnNode field
              && field.owner.equals(load.owner)
              && field.name.equals(load.name)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static void require(String type, Bridge hook, String... methods) {
    List<Place> places = REQUIRED.computeIfAbsent(type, any -> new ArrayList<>());
    for (String method : methods) {
      places.add(new Place(hook, method));
    }
  }

  private static void requireOfLoading() {
    String loader = "java.lang.ClassLoader";
    require(loader, Bridge.FIND_CLASS, "loadClass");
    require(loader, Bridge.DEFINING, "defineClass");
    require(loader, Bridge.FINDING, "findLoadedClass", "findBootstrapClassOrNull");
    String definer = JdkInternals.DEFINER_OF_HIDDEN_CLASSES.getName();
    require(definer, Bridge.WEAVE_HIDDEN, "defineClass");
    require(definer, Bridge.DEFINING, "defineClass");
  }

  private static void requireOfPools() {
    require("java.lang.Thread", Bridge.HAND_OVER, "start");
    require("java.lang.Thread", Bridge.TASK_THREW, "dispatchUncaughtException");
    require("java.lang.VirtualThread", Bridge.HAND_OVER, "start");
    require(CONCURRENT + "locks.LockSupport", Bridge.BEFORE_UNPARK, "unpark");
    require("java.util.Timer", Bridge.HAND_OVER, "sched");
    require("java.util.TimerThread", Bridge.RUN_IN_POOL, "mainLoop");
    require(CONCURRENT + "ThreadPoolExecutor", Bridge.HAND_OVER, "execute");
    require(CONCURRENT + "ThreadPoolExecutor", Bridge.RUN_IN_POOL, "runWorker");
    require(CONCURRENT + "ThreadPoolExecutor", Bridge.TASK_THREW, "runWorker");
    require(CONCURRENT + "ForkJoinPool", Bridge.HAND_OVER, ANY);
    require(CONCURRENT + "ForkJoinTask", Bridge.FORK, "fork");
    require(CONCURRENT + "ForkJoinTask", Bridge.INVOKED, "invoke");
    require(CONCURRENT + "ForkJoinTask", Bridge.BEGIN_TASK, "doExec");
    require(CONCURRENT + "ForkJoinTask", Bridge.TASK_THREW, "doExec");
    require(CONCURRENT + "ForkJoinTask", Bridge.HANDLED_FOR_FORKS, "reportException");
    require(CONCURRENT + "ForkJoinTask$InterruptibleTask", Bridge.TASK_THREW, "exec");
    require(
        CONCURRENT + "SubmissionPublisher$BufferedSubscription", Bridge.SWALLOWED, "consumeNext");
    require(CONCURRENT + "SubmissionPublisher$ConsumerSubscriber", Bridge.SWALLOWED, "onNext");
    for (String queue : List.of("SynchronousQueue", "LinkedTransferQueue", "DelayQueue")) {
      require(CONCURRENT + queue, Bridge.PUT, "offer", "put");
      require(CONCURRENT + queue, Bridge.TAKE, "take", "poll", "drainTo");
      require(CONCURRENT + queue, Bridge.AWAITING, "take", "poll");
    }
  }

  private static void requireOfFutures() {
    String task = CONCURRENT + "FutureTask";
    require(task, Bridge.BEGIN_TASK, "run", "runAndReset");
    require(task, Bridge.TASK_THREW, "run", "runAndReset");
    require(task, Bridge.COMPLETING, "set", "setException");
    require(task, Bridge.LOOKED_AT, "get", "isDone");
    require(task, Bridge.HANDLED, "report");
    require(FUTURE, Bridge.COMPLETING, "internalComplete", "completeNull", "completeValue");
    require(FUTURE, Bridge.COMPLETING, "completeThrowable", "completeRelay");
    require(FUTURE, Bridge.LOOKED_AT, "get", "join", "isDone");
    require(FUTURE, Bridge.LOOKED_AT_BY_STAGE, "uniWhenCompleteStage", "uniHandleStage");
    require(FUTURE + "$UniApply", Bridge.LOOKED_AT_BY_STAGE, "tryFire");
    require(FUTURE, Bridge.HANDLED, "reportGet", "reportJoin", "uniHandle", "uniExceptionally");
    for (String stage : List.of("$AsyncSupply", "$AsyncRun", "$Completion", "$UniCompletion")) {
      require(FUTURE + stage, Bridge.HAND_OVER, "<init>");
      if (Class.forName(Object.class.getModule(), FUTURE + stage) == null) {
        throw new UnweavableException("there is no class " + FUTURE + stage);
      }
    }
    require(FUTURE + "$AsyncSupply", Bridge.BEGIN_TASK, "run");
    require(FUTURE + "$AsyncRun", Bridge.BEGIN_TASK, "run");
    require(FUTURE + "$UniApply", Bridge.BEGIN_TASK, "tryFire");
  }

  private static void requireOfReflection() {
    require("java.lang.Class", Bridge.REFLECTING, "forName");
    require("java.lang.reflect.Method", Bridge.REFLECTING, "invoke");
    require("java.lang.reflect.Constructor", Bridge.REFLECTING, "newInstanceWithCaller");
    require("java.lang.invoke.DirectMethodHandle", Bridge.REFLECTING, "allocateInstance");
    require("jdk.internal.misc.Unsafe", Bridge.REFLECTING, "ensureClassInitialized");
    require("sun.misc.Unsafe", Bridge.REFLECTING, "allocateInstance");
    require("java.io.ObjectStreamClass", Bridge.REFLECTING, "lookup");
  }

  private static void requireOfCalls() {
    require("java.util.Collection", Bridge.STREAM_SOURCE, "stream", "parallelStream");
    require("java.util.stream.AbstractPipeline", Bridge.IS_PARALLEL, "evaluate");
    require("java.util.stream.GathererOp", Bridge.ENTER_GATHERING, "collect");
  }

  private static void requireOfArrays() {
    for (String view : List.of("Char", "Short", "Int", "Long", "Float", "Double")) {
      require(
          "java.lang.invoke.VarHandleByteArrayAs" + view + "s$ByteBufferHandle",
          Bridge.REFUSE,
          "get",
          "set");
    }
  }
}
