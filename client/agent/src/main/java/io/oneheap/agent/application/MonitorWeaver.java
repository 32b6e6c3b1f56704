package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.BIPUSH;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.coordination.QueuedThreads;
import io.oneheap.runtime.monitors.EmptyBlock;
import io.oneheap.runtime.monitors.Monitors;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Additions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Rewrites {@code synchronized (o) { body }} as
 *
 * <pre>
 * m = monitorFor(o);
 * try { synchronized (m) { entered(m); body } } finally { exited(m); }
 * </pre>
 *
 * <p>Each {@code exited} follows a {@code monitorexit} directly, outside the block's own handler
 * and inside all that enclose the block. So what it throws is caught where the program expects, and
 * the JIT still sees balanced monitors.
 */
public final class MonitorWeaver {
  private static final Type STRING = Type.getType(String.class);

  /** Object's final methods, by name and descriptor, and their hooks. */
  private static final Map<String, String> OBJECT_METHODS =
      Map.of(
          "wait()V", "await",
          "wait(J)V", "await",
          "wait(JI)V", "await",
          "notify()V", "signal",
          "notifyAll()V", "signalAll");

  /** With {@link #QUEUE_OWNERS}, the final methods that {@link QueuedThreads} stands in for. */
  private static final Set<String> QUEUE_METHODS =
      Set.of("hasQueuedThreads", "hasQueuedThread", "getQueueLength");

  private static final Set<String> QUEUE_OWNERS =
      Set.of(
          "java/util/concurrent/Semaphore",
          "java/util/concurrent/locks/ReentrantLock",
          "java/util/concurrent/locks/ReentrantReadWriteLock");

  private final MethodNode method;
  private final InsnList code;
  private final Map<LabelNode, Integer> variablesByHandler = new HashMap<>();
  private final Map<Integer, Temporary> monitors = new HashMap<>();

  /** For each exit in a handler, an instruction that pushes the exception. */
  private final Map<AbstractInsnNode, AbstractInsnNode> exceptionLoads = new HashMap<>();

  private MonitorWeaver(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
    // An empty catch clause at the end of a block looks the same, but it names a type.
    method.tryCatchBlocks.stream()
        .filter(range -> range.type == null)
        .forEach(range -> noteHandler(range.handler));
  }

  /** A method is watched if its calls have the hooks that expose a block. */
  static void weave(MethodNode method, boolean isWatched, NamedStatements statements) {
    if ((method.access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
      SynchronizedMethods.turnIntoBlock(method);
    }
    weaveBlocks(method, isWatched, statements);
  }

  /** Leaves the method's own lock alone. No instance that inherits such a method is ever shared. */
  public static void weaveBlocks(MethodNode method, boolean isWatched) {
    weaveBlocks(method, isWatched, NamedStatements.NONE);
  }

  private static void weaveBlocks(
      MethodNode method, boolean isWatched, NamedStatements statements) {
    MonitorWeaver weaver = new MonitorWeaver(method);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == MONITORENTER) {
        weaver.weaveEnter(instruction, isWatched ? "entered" : "enteredUnwatched", statements);
      } else if (instruction.getOpcode() == MONITOREXIT && instruction.getPrevious() != null) {
        // One that an empty block has lost is in no list.
        weaver.weaveExit(instruction);
      } else if (instruction instanceof MethodInsnNode call && hooks(call)) {
        weaver.weaveCall(call);
      }
    }
  }

  static boolean hooks(MethodInsnNode call) {
    return call.getOpcode() == INVOKESTATIC
        ? call.owner.equals("java/lang/Thread") && call.name.equals("holdsLock")
        : OBJECT_METHODS.containsKey(call.name + call.desc)
            || (call.name.equals("timedWait") && call.owner.equals("java/util/concurrent/TimeUnit"))
            || asksAboutQueue(call);
  }

  private static boolean asksAboutQueue(MethodInsnNode call) {
    return QUEUE_METHODS.contains(call.name) && QUEUE_OWNERS.contains(call.owner);
  }

  private void weaveCall(MethodInsnNode call) {
    Class<?> hooks = asksAboutQueue(call) ? QueuedThreads.class : Monitors.class;
    if (call.getOpcode() != INVOKESTATIC) {
      String renamed = OBJECT_METHODS.get(call.name + call.desc);
      Type receiver = renamed != null ? OBJECT : Type.getObjectType(call.owner);
      call.name = renamed != null ? renamed : call.name;
      call.desc = "(" + receiver.getDescriptor() + call.desc.substring(1);
    }
    call.setOpcode(INVOKESTATIC);
    call.owner = Type.getInternalName(hooks);
    call.itf = false;
  }

  private void weaveEnter(AbstractInsnNode enter, String hook, NamedStatements statements) {
    int sorts = statements.sortsAt(method, enter);
    String statement = statements.nameAt(method, enter);
    if (enter.getNext().getOpcode() == MONITOREXIT) { // How ecj compiles an empty block.
      code.set(
          enter.getNext(),
          Code.hook(EmptyBlock.class, "enterAndExit", VOID_TYPE, OBJECT, INT_TYPE, STRING));
      code.insert(enter, Code.listOf(new IntInsnNode(BIPUSH, sorts), new LdcInsnNode(statement)));
      code.set(enter, new InsnNode(POP));
      return;
    }
    int variable = variableBefore(enter);
    AbstractInsnNode body = Code.firstReal(enter.getNext());
    LabelNode handler =
        method.tryCatchBlocks.stream()
            .filter(range -> Code.firstReal(range.start) == body && unlocks(range, variable))
            .findFirst()
            .orElseThrow(MonitorWeaver::unknownShape)
            .handler;
    Temporary monitor = monitorIn(variable);
    code.insertBefore(enter, monitorFor(sorts, statement));
    code.insertBefore(enter, Code.listOf(new InsnNode(DUP), monitor.store()));
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    code.insert(enter, between(start, hook, monitor.index(), end));
    for (int input : sorts == 0 ? List.<Integer>of() : statements.inputsAt(method, enter)) {
      code.insertBefore(
          end,
          Code.listOf(
              new VarInsnNode(ALOAD, monitor.index()),
              new VarInsnNode(ALOAD, input),
              Code.hook(Monitors.class, "given", VOID_TYPE, OBJECT, OBJECT)));
    }
    method.tryCatchBlocks.add(0, new TryCatchBlockNode(start, end, handler, null));
  }

  private static InsnList monitorFor(int sorts, String statement) {
    return sorts == 0
        ? Code.listOf(Code.hook(Monitors.class, "monitorFor", OBJECT, OBJECT))
        : Code.listOf(
            new IntInsnNode(BIPUSH, sorts),
            new LdcInsnNode(statement),
            Code.hook(Monitors.class, "monitorFor", OBJECT, OBJECT, INT_TYPE, STRING));
  }

  private void weaveExit(AbstractInsnNode exit) {
    int variable = variableBefore(exit);
    int monitor = monitorIn(variable).index();
    code.set(exit.getPrevious(), new VarInsnNode(ALOAD, monitor));
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    AbstractInsnNode exception = exceptionLoads.get(exit);
    if (exception == null) { // In a handler, a call that overflowed the stack would loop.
      weaveLeaving(exit, variable, monitor);
    }
    code.insert(
        exit,
        exception == null
            ? between(start, "exited", monitor, end)
            : Code.listOf(
                start,
                exception,
                new VarInsnNode(ALOAD, monitor),
                Code.hook(
                    Unwinding.class, "exitedBy", VOID_TYPE, UnwindingWeaver.THROWABLE, OBJECT),
                end));
    List<TryCatchBlockNode> ranges = new ArrayList<>();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (unlocks(range, variable) && covers(range, exit)) {
        ranges.add(new TryCatchBlockNode(range.start, start, range.handler, null));
        if (Code.firstReal(end) != Code.firstReal(range.end)) {
          ranges.add(new TryCatchBlockNode(end, range.end, range.handler, null));
        }
      } else {
        ranges.add(range);
      }
    }
    method.tryCatchBlocks = ranges;
  }

  /**
   * The JIT refuses a whole method if one call in it could throw with a monitor still held. Kotlin
   * ends the block's range ahead of its exit, so there the hook gets a range of its own.
   */
  private void weaveLeaving(AbstractInsnNode exit, int variable, int monitor) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    TryCatchBlockNode ended = rangeEndingBefore(exit, variable);
    code.insertBefore(
        exit.getPrevious(),
        Code.listOf(
            start,
            new VarInsnNode(ALOAD, monitor),
            Code.hook(Additions.class, "leaving", VOID_TYPE, OBJECT),
            end));
    if (ended != null) {
      method.tryCatchBlocks.add(0, new TryCatchBlockNode(start, end, ended.handler, null));
    }
  }

  /** Returns the block's range, if that ends in the straight code that leads to an exit. */
  private @Nullable TryCatchBlockNode rangeEndingBefore(AbstractInsnNode exit, int variable) {
    for (AbstractInsnNode at = exit;
        at != null && !(at instanceof FrameNode || at.getOpcode() == MONITORENTER);
        at = at.getPrevious()) {
      for (TryCatchBlockNode range : method.tryCatchBlocks) {
        if (unlocks(range, variable) && (range.end == at || covers(range, at))) {
          return range.end == at ? range : null;
        }
      }
    }
    return null;
  }

  /** Returns the variable in which the compiler keeps the object that an instruction takes. */
  private static int variableBefore(AbstractInsnNode instruction) {
    if (instruction.getPrevious() instanceof VarInsnNode access
        && (access.getOpcode() == ALOAD || access.getPrevious().getOpcode() == DUP)) {
      return access.var;
    }
    throw unknownShape();
  }

  /** The monitor cannot go in the compiler's variable, whose frames may give it a narrow type. */
  private Temporary monitorIn(int variable) {
    return monitors.computeIfAbsent(variable, any -> Temporary.everywhereIn(method));
  }

  private static InsnList between(LabelNode start, String hook, int monitor, LabelNode end) {
    return Code.listOf(
        start,
        new VarInsnNode(ALOAD, monitor),
        Code.hook(Monitors.class, hook, VOID_TYPE, OBJECT),
        end);
  }

  private boolean covers(TryCatchBlockNode range, AbstractInsnNode instruction) {
    int index = code.indexOf(instruction);
    return code.indexOf(range.start) < index && index < code.indexOf(range.end);
  }

  private boolean unlocks(TryCatchBlockNode range, int variable) {
    return range.type == null && Objects.equals(variablesByHandler.get(range.handler), variable);
  }

  /** Notes a handler that does nothing but unlock and rethrow. */
  private void noteHandler(LabelNode handler) {
    AbstractInsnNode first = Code.firstReal(handler);
    while (first != null && isPreamble(first)) {
      first = Code.firstReal(first.getNext());
    }
    if (first instanceof VarInsnNode load && load.getNext().getOpcode() == MONITOREXIT) {
      variablesByHandler.put(handler, load.var);
      exceptionLoads.put(
          load.getNext(),
          Code.firstReal(handler) instanceof VarInsnNode store && store.getOpcode() == ASTORE
              ? new VarInsnNode(ALOAD, store.var)
              : new InsnNode(DUP));
    }
  }

  /** Matches the store of the exception, and the marker that Kotlin puts in inline functions. */
  private static boolean isPreamble(AbstractInsnNode instruction) {
    return instruction.getOpcode() == ASTORE
        || Code.isInlineMarker(instruction)
        || Code.isInlineMarker(instruction.getNext());
  }

  private static UnweavableException unknownShape() {
    return new UnweavableException(
        "it locks a monitor in a way that no known compiler does. Use a" + " synchronized method");
  }
}
