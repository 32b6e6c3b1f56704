package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.application.UnwindingWeaver;
import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.monitors.Unwinding;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Does for the JDK's futures, pools and threads what {@link UnwindingWeaver} does for other code.
 * They catch whatever a task throws, and the program learns of it later or never.
 */
public final class FutureWeaver {
  private static final String CONCURRENT = "java/util/concurrent/";
  private static final Set<String> CLASSES =
      Set.of(
          "CompletableFuture", "FutureTask", "ForkJoinTask", "ForkJoinPool", "ThreadPoolExecutor");

  /** These call a publisher's subscriber or consumer, and catch what it throws. */
  static final List<String> SUBSCRIPTIONS =
      List.of(
          CONCURRENT + "SubmissionPublisher$BufferedSubscription",
          CONCURRENT + "SubmissionPublisher$ConsumerSubscriber");

  /** Each runs a whole task, unlike a stage, which may take a lock for a later stage to leave. */
  private static final Set<String> RUNNING =
      Set.of("run", "runAndReset", "doExec", "exec", "runWorker");

  private FutureWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Bridge.MARK_HOLDS.set((Supplier<@Nullable Object>) Unwinding::mark);
    Bridge.TASK_ENDED.set((Consumer<@Nullable Object>) Unwinding::ended);
    Bridge.TASK_THREW.set((BiConsumer<Throwable, @Nullable Object>) Unwinding::left);
    Bridge.SWALLOWED.set((Consumer<Throwable>) Unwinding::swallowed);
    Bridge.HANDLED.set((Consumer<@Nullable Object>) Unwinding::handled);
    Bridge.HANDLED_FOR_FORKS.set((Consumer<Throwable>) Unwinding::handledForForks);
  }

  static void weave(String owner, MethodNode method) {
    int inner = owner.indexOf('$');
    if (owner.equals("java/lang/Thread") && method.name.equals("dispatchUncaughtException")) {
      method.instructions.insert(
          Code.listOf(
              Bridge.TASK_THREW.load(),
              new VarInsnNode(ALOAD, 1),
              new InsnNode(ACONST_NULL),
              Bridge.TASK_THREW.call()));
      return;
    } else if (SUBSCRIPTIONS.contains(owner) && method.name.matches("consume.*|onNext")) {
      weaveHandlers(method);
      return;
    } else if (!owner.startsWith(CONCURRENT)
        || owner.endsWith("ForkJoinPool") // Only its inner classes run tasks.
        || !CLASSES.contains(
            owner.substring(CONCURRENT.length(), inner < 0 ? owner.length() : inner))) {
      return;
    } else if (method.name.startsWith("report") || method.name.equals("rethrow")) {
      weaveReport(
          method, owner.endsWith("ForkJoinTask") ? Bridge.HANDLED_FOR_FORKS : Bridge.HANDLED);
      return;
    }
    weaveHandlers(method);
    String where = owner + "." + method.name;
    if (where.contains("Handle") || where.contains("Exceptionally")) {
      weaveRecovery(method);
    }
  }

  /** Returns the classes for {@link #weaveCloser}. They are anonymous, and vary with the JDK. */
  public static List<Class<?>> streamClosers() throws ClassNotFoundException {
    List<Class<?>> closers = new ArrayList<>();
    for (String kind : List.of("Reference", "Int", "Long", "Double")) {
      for (Class<?> member :
          Class.forName("java.util.stream." + kind + "Pipeline").getNestMembers()) {
        Class<?> stage = member.getEnclosingClass();
        Method operation = stage == null ? null : stage.getEnclosingMethod();
        if (operation != null && operation.getName().startsWith("flatMap")) {
          closers.add(member);
        }
      }
    }
    for (Class<?> member : Class.forName("java.util.stream.Streams").getNestMembers()) {
      if (Runnable.class.isAssignableFrom(member)) {
        closers.add(member); // It runs one close handler after another.
      }
    }
    return closers;
  }

  /** These close a stream before they throw again, and that may unlock. */
  public static void weaveCloser(ClassNode closer) {
    for (MethodNode method : closer.methods) {
      if (!method.tryCatchBlocks.isEmpty()) {
        weaveHandlers(method);
        weaveReport(method, Bridge.HANDLED);
      }
    }
  }

  private static void weaveHandlers(MethodNode method) {
    Set<LabelNode> handlers = new LinkedHashSet<>();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (range.type != null && UnwindingWeaver.BROAD.contains(range.type)) {
        handlers.add(range.handler);
      }
    }
    Temporary mark = !handlers.isEmpty() && runsTask(method) ? markTask(method) : null;
    for (LabelNode handler : handlers) {
      InsnList hooks = tell(Bridge.SWALLOWED, new InsnNode(DUP));
      if (mark != null) {
        hooks.add(Code.listOf(new InsnNode(DUP), Bridge.TASK_THREW.load(), new InsnNode(SWAP)));
        hooks.add(Code.listOf(mark.load(), Bridge.TASK_THREW.call()));
      }
      UnwindingWeaver.ifException(method, handler, hooks);
    }
  }

  private static boolean runsTask(MethodNode method) {
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && call.owner.equals(CONCURRENT + "Callable")) {
        return true;
      }
    }
    return RUNNING.contains(method.name);
  }

  /** Such a method throws a task's exception at the thread that has waited for it. */
  private static void weaveReport(MethodNode method, Bridge hook) {
    Bracket.weave(
        method,
        Code.OBJECT,
        Code.listOf(new InsnNode(ACONST_NULL)),
        unused -> new InsnList(),
        unused -> tell(hook, new InsnNode(DUP)));
  }

  /** The function of {@code handle} or {@code exceptionally} takes the exception last. */
  private static void weaveRecovery(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && call.name.equals("apply")) {
        Temporary thrown = Temporary.in(method, Code.OBJECT);
        method.instructions.insertBefore(call, Code.listOf(new InsnNode(DUP), thrown.store()));
        method.instructions.insert(call, tell(Bridge.HANDLED, thrown.load()));
      }
    }
  }

  /** A task ends where the method returns, or where a pool's thread looks for its next. */
  private static Temporary markTask(MethodNode method) {
    Temporary mark = Temporary.everywhereIn(method);
    InsnList code = method.instructions;
    code.insert(
        code.getFirst().getNext(), // After the variable's first store.
        Code.listOf(Bridge.MARK_HOLDS.load(), Bridge.MARK_HOLDS.call(), mark.store()));
    for (AbstractInsnNode exit : code.toArray()) {
      if ((exit.getOpcode() >= IRETURN && exit.getOpcode() <= RETURN)
          || (exit instanceof MethodInsnNode call && call.name.equals("getTask"))) {
        code.insertBefore(exit, tell(Bridge.TASK_ENDED, mark.load()));
      }
    }
    return mark;
  }

  private static InsnList tell(Bridge consumer, AbstractInsnNode argument) {
    return Code.listOf(argument, consumer.load(), new InsnNode(SWAP), consumer.call());
  }
}
