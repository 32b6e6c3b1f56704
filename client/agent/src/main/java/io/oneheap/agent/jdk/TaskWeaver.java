package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.calls.TaskHooks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Has threads, futures and pools tell {@link TaskHooks} when a task is handed over and when it
 * runs. They are woven from the start, because a pool's thread never leaves the code it began in.
 */
public final class TaskWeaver {
  private static final String THREAD = "java/lang/Thread";
  private static final String VIRTUAL_THREAD = "java/lang/VirtualThread";
  private static final String TIMER = "java/util/Timer";
  private static final String TIMER_THREAD = "java/util/TimerThread";
  private static final String FUTURE = "java/util/concurrent/CompletableFuture";
  private static final String FUTURE_TASK = "java/util/concurrent/FutureTask";
  private static final String FORK_JOIN_TASK = "java/util/concurrent/ForkJoinTask";
  private static final String FORK_JOIN_POOL = "java/util/concurrent/ForkJoinPool";
  private static final String POOL = "java/util/concurrent/ThreadPoolExecutor";

  /** A copy of the JDK's pool. */
  private static final String TOMCATS_POOL = "org/apache/tomcat/util/threads/ThreadPoolExecutor";

  /**
   * The part of a Kotlin coroutine that runs from one suspension to the next, on any dispatcher.
   */
  private static final String STEP = "kotlinx/coroutines/DispatchedTask";

  /** A step that can be resumed directly, and then runs in place if it needs no dispatcher. */
  private static final String DIRECT_STEP = "kotlinx/coroutines/internal/DispatchedContinuation";

  /** Its one thread ends every coroutine's delays, and is started by the first that has one. */
  private static final String DELAYS = "kotlinx/coroutines/DefaultExecutor";

  /** A whole coroutine. */
  private static final String JOB = "kotlinx/coroutines/AbstractCoroutine";

  /** The libraries' classes, which are woven as they load. */
  public static final Set<String> LIBRARY_CLASSES =
      Set.of(TOMCATS_POOL, STEP, STEP + "Kt", DIRECT_STEP, DELAYS, JOB);

  /** How the names of {@code CompletableFuture}'s inner classes begin. */
  private static final String STAGE = FUTURE + "$";

  /** The methods that give a future its outcome, whoever calls them. */
  private static final Set<String> COMPLETING =
      Set.of(
          FUTURE + ".internalComplete",
          FUTURE + ".completeNull",
          FUTURE + ".completeValue",
          FUTURE + ".completeThrowable",
          FUTURE + ".completeRelay",
          FUTURE_TASK + ".set",
          FUTURE_TASK + ".setException");

  /** The fields that say whether it has one. */
  private static final Set<String> OUTCOMES = Set.of(FUTURE + ".result", FUTURE_TASK + ".state");

  /** The methods that make a stage of a future, or run one. */
  private static final Pattern STAGING = Pattern.compile(".*Stage|andTree|anyOf|tryFire");

  /** The calls with which a fork-join pool queues a task, from JDK 17 on. */
  private static final Set<String> QUEUEING = Set.of("push", "lockedPush", "pend");

  /** The JDK's queues that cannot be shared. The others' substitutes call the hooks themselves. */
  private static final List<String> QUEUES =
      List.of(
          "java/util/concurrent/SynchronousQueue",
          "java/util/concurrent/LinkedTransferQueue",
          "java/util/concurrent/DelayQueue");

  /** These are loaded at once. Left until later, one could load unwoven on a full stack. */
  public static final List<Class<?>> JDK_CLASSES = loadJdkClasses();

  private TaskWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    TaskHooks.begin(TaskWeaver.class).run(); // Links it, since loading a class may run a task.
    SignalHooks.hear(TaskWeaver.class); // Likewise.
    TaskHooks.hearInStage(TaskWeaver.class);
    Bridge.HAND_OVER.set((BiConsumer<Object, Object>) TaskHooks::handOver);
    Bridge.PUT.set((BiConsumer<Object, Object>) TaskHooks::put);
    Bridge.TAKE.set((BiConsumer<Object, Object>) TaskHooks::take);
    Bridge.AWAITING.set((Function<Object, Runnable>) TaskHooks::awaiting);
    Bridge.COMPLETING.set((Consumer<Object>) TaskHooks::completing);
    Bridge.LOOKED_AT.set((Consumer<Object>) TaskHooks::hear);
    Bridge.LOOKED_AT_BY_STAGE.set((Consumer<Object>) TaskHooks::hearInStage);
    Bridge.START_COROUTINE.set((Consumer<Object>) TaskHooks::startCoroutine);
    Bridge.BEGIN_STEP.set((BiFunction<Object, @Nullable Object, Runnable>) TaskHooks::beginStep);
    Bridge.SERVE_OTHERS.set((Runnable) TaskHooks::serveOthers);
    Bridge.END_COROUTINE.set((Consumer<Object>) TaskHooks::endCoroutine);
    Bridge.FORK.set((Consumer<Object>) TaskHooks::fork);
    Bridge.INVOKED.set((Runnable) TaskHooks::invoked);
    Bridge.BEGIN_TASK.set((Function<Object, Runnable>) TaskHooks::begin);
    Bridge.RUN_IN_POOL.set((BiConsumer<Runnable, Object>) TaskHooks::runInPool);
  }

  private static List<Class<?>> loadJdkClasses() {
    List<String> names =
        new ArrayList<>(
            List.of(
                THREAD, TIMER, TIMER_THREAD, FUTURE_TASK, FORK_JOIN_TASK, FORK_JOIN_POOL, POOL));
    names.addAll(QUEUES);
    names.addAll(FutureWeaver.SUBSCRIPTIONS);
    if (Runtime.version().feature() >= 21) {
      names.add(VIRTUAL_THREAD);
    }
    List<Class<?>> classes = new ArrayList<>();
    for (String name : names) {
      classes.add(Class.forName(Object.class.getModule(), name.replace('/', '.')));
    }
    classes.add(CompletableFuture.class);
    for (Class<?> outer :
        List.of(CompletableFuture.class, ForkJoinTask.class, ForkJoinPool.class)) {
      for (Class<?> inner : outer.getDeclaredClasses()) {
        if (ForkJoinTask.class.isAssignableFrom(inner)) {
          classes.add(inner);
        }
      }
    }
    return classes;
  }

  public static byte[] weave(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    for (MethodNode method : node.methods) {
      FutureWeaver.weave(node.name, method);
      weaveOutcomes(node.name, method);
      if ((method.access & ACC_STATIC) == 0 && method.instructions.size() > 0) {
        weave(node.name, method);
      } else if (node.name.equals(STEP + "Kt") && method.name.equals("dispatch")) {
        method.instructions.insert(handOver(0)); // By the thread that resumes the coroutine.
      } else if (node.name.equals(STEP + "Kt") && method.name.equals("resume")) {
        bracketStep(method); // It may run in place, on that thread.
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void weave(String owner, MethodNode method) {
    switch (owner + "." + method.name) {
      case THREAD + ".start", VIRTUAL_THREAD + ".start" -> method.instructions.insert(handOver(0));
      case FORK_JOIN_TASK + ".fork" -> method.instructions.insert(passThis(Bridge.FORK));
      case JOB + ".<init>" -> beforeReturns(method, () -> passThis(Bridge.START_COROUTINE));
      case JOB + ".onCompletionInternal" ->
          method.instructions.insert(passThis(Bridge.END_COROUTINE));
      case STEP + ".run" -> {
        bracketStep(method);
        bracket(method, Bridge.BEGIN_TASK);
      }
      case DIRECT_STEP + ".resumeWith" -> bracketStep(method);
      case DELAYS + ".run" ->
          method.instructions.insert(
              Code.listOf(Bridge.SERVE_OTHERS.load(), Bridge.SERVE_OTHERS.call()));
      case FORK_JOIN_TASK + ".invoke" ->
          Bracket.weave(
              method,
              Code.OBJECT,
              Code.listOf(Bridge.INVOKED.load()),
              TaskWeaver::run,
              TaskWeaver::run);
      case POOL + ".execute", TOMCATS_POOL + ".execute", TIMER + ".sched" ->
          method.instructions.insert(handOver(1));
      // A future may go to any executor, or be run by whichever thread completes its source.
      case FUTURE_TASK + ".<init>", STEP + ".<init>", STAGE + "Completion.<init>" ->
          handOverOnceMade(method, 0);
      case STAGE + "AsyncSupply.<init>", STAGE + "AsyncRun.<init>" -> handOverOnceMade(method, 1);
      case STAGE + "UniCompletion.<init>" -> handOverOnceMade(method, 2);
      case FUTURE_TASK + ".run",
          FUTURE_TASK + ".runAndReset",
          FORK_JOIN_TASK + ".doExec",
          STAGE + "AsyncSupply.run",
          STAGE + "AsyncRun.run" ->
          bracket(method, Bridge.BEGIN_TASK);
      case POOL + ".runWorker", TOMCATS_POOL + ".runWorker", TIMER_THREAD + ".mainLoop" ->
          runInPool(method);
      default -> {
        if (owner.startsWith(STAGE) && method.name.equals("tryFire")) {
          bracket(method, Bridge.BEGIN_TASK);
        } else if (owner.equals(FORK_JOIN_POOL)) {
          handOverIfQueued(method);
        } else if (QUEUES.contains(owner) && (method.access & ACC_PUBLIC) != 0) {
          weaveQueue(method);
        }
      }
    }
  }

  /** Orders whoever finds a future done, or a stage that follows it, after what completed it. */
  private static void weaveOutcomes(String owner, MethodNode method) {
    InsnList code = method.instructions;
    Bridge look =
        STAGING.matcher(method.name).matches() ? Bridge.LOOKED_AT_BY_STAGE : Bridge.LOOKED_AT;
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction instanceof FieldInsnNode read
          && read.getOpcode() == GETFIELD
          && OUTCOMES.contains(read.owner + "." + read.name)) {
        code.insertBefore(read, new InsnNode(DUP));
        code.insert(
            read, Code.listOf(new InsnNode(SWAP), look.load(), new InsnNode(SWAP), accept()));
      }
    }
    if (COMPLETING.contains(owner + "." + method.name)) {
      code.insert(passThis(Bridge.COMPLETING));
    }
  }

  private static void weaveQueue(MethodNode method) {
    switch (method.name) {
      case "add", "offer", "put", "transfer", "tryTransfer" ->
          method.instructions.insert(pass(Bridge.PUT, 1));
      case "take", "poll", "peek" -> {
        takeBefore(method, each -> each.getOpcode() == ARETURN);
        bracket(method, Bridge.AWAITING);
      }
      case "drainTo" ->
          takeBefore(
              method, each -> each instanceof MethodInsnNode call && call.name.equals("add"));
      default -> {}
    }
  }

  /** Takes the item that is on the stack ahead of those instructions. */
  private static void takeBefore(MethodNode method, Predicate<AbstractInsnNode> usesItem) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (usesItem.test(instruction)) {
        method.instructions.insertBefore(
            instruction,
            Code.listOf(
                new InsnNode(DUP),
                Bridge.TAKE.load(),
                new InsnNode(SWAP),
                new VarInsnNode(ALOAD, 0),
                Bridge.TAKE.call()));
      }
    }
  }

  /** Returns code that hands over the task in a local variable. */
  private static InsnList handOver(int task) {
    return pass(Bridge.HAND_OVER, task);
  }

  private static InsnList pass(Bridge hook, int variable) {
    return Code.listOf(
        hook.load(), new VarInsnNode(ALOAD, 0), new VarInsnNode(ALOAD, variable), hook.call());
  }

  /** {@code future} is the variable of the future that the task completes, which may be itself. */
  private static void handOverOnceMade(MethodNode constructor, int future) {
    beforeReturns(
        constructor,
        () ->
            Code.listOf(
                Bridge.HAND_OVER.load(),
                new VarInsnNode(ALOAD, future),
                new VarInsnNode(ALOAD, 0),
                Bridge.HAND_OVER.call()));
  }

  private static void beforeReturns(MethodNode method, Supplier<InsnList> code) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == RETURN) {
        method.instructions.insertBefore(instruction, code.get());
      }
    }
  }

  private static InsnList passThis(Bridge hook) {
    return Code.listOf(hook.load(), new VarInsnNode(ALOAD, 0), accept());
  }

  private static void handOverIfQueued(MethodNode method) {
    boolean queues = false;
    for (AbstractInsnNode instruction : method.instructions) {
      queues |= instruction instanceof MethodInsnNode call && QUEUEING.contains(call.name);
    }
    int variable = 1;
    for (Type parameter : Type.getArgumentTypes(method.desc)) {
      if (queues && parameter.getClassName().endsWith("ForkJoinTask")) {
        method.instructions.insert(handOver(variable));
      }
      variable += parameter.getSize();
    }
  }

  private static void runInPool(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && call.name.equals("run")) {
        method.instructions.insertBefore(
            call,
            Code.listOf(Bridge.RUN_IN_POOL.load(), new InsnNode(SWAP), new VarInsnNode(ALOAD, 0)));
        method.instructions.set(call, Bridge.RUN_IN_POOL.call());
      }
    }
  }

  /** Passes {@code this} to a hook as the method begins, and runs its result as that ends. */
  private static void bracket(MethodNode method, Bridge hook) {
    InsnList begin =
        Code.listOf(
            hook.load(),
            new VarInsnNode(ALOAD, 0),
            call(Function.class, "apply", "(Ljava/lang/Object;)Ljava/lang/Object;"));
    Bracket.weave(method, Code.OBJECT, begin, TaskWeaver::run, TaskWeaver::run);
  }

  /** Does the same with the step that is the first variable, and with its coroutine. */
  private static void bracketStep(MethodNode method) {
    String continuation = "kotlin/coroutines/Continuation";
    String context = "kotlin/coroutines/CoroutineContext";
    String job = "kotlinx/coroutines/Job";
    InsnList begin =
        Code.listOf(
            Bridge.BEGIN_STEP.load(),
            new VarInsnNode(ALOAD, 0),
            new InsnNode(DUP), // From here: step.delegate.context[Job]
            new MethodInsnNode(
                INVOKEVIRTUAL,
                STEP,
                "getDelegate$kotlinx_coroutines_core",
                "()L" + continuation + ";"),
            new MethodInsnNode(INVOKEINTERFACE, continuation, "getContext", "()L" + context + ";"),
            new FieldInsnNode(GETSTATIC, job, "Key", "L" + job + "$Key;"),
            new MethodInsnNode(
                INVOKEINTERFACE,
                context,
                "get",
                "(L" + context + "$Key;)L" + context + "$Element;"),
            Bridge.BEGIN_STEP.call());
    Bracket.weave(method, Code.OBJECT, begin, TaskWeaver::run, TaskWeaver::run);
  }

  private static InsnList run(Temporary runnable) {
    return Code.listOf(runnable.load(), call(Runnable.class, "run", "()V"));
  }

  private static MethodInsnNode accept() {
    return call(Consumer.class, "accept", "(Ljava/lang/Object;)V");
  }

  private static MethodInsnNode call(Class<?> owner, String name, String descriptor) {
    return new MethodInsnNode(INVOKEINTERFACE, Type.getInternalName(owner), name, descriptor, true);
  }
}
