package io.oneheap.agent;

import static io.oneheap.agent.Code.OBJECT;
import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.runtime.Monitors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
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
final class MonitorWeaver {
  /** Object's final methods, by name and descriptor, and their hooks. */
  private static final Map<String, String> OBJECT_METHODS =
      Map.of(
          "wait()V", "await",
          "wait(J)V", "await",
          "wait(JI)V", "await",
          "notify()V", "signal",
          "notifyAll()V", "signalAll");

  private final MethodNode method;
  private final InsnList code;

  private MonitorWeaver(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
  }

  static void weave(MethodNode method) {
    if ((method.access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
      SynchronizedMethods.turnIntoBlock(method);
    }
    MonitorWeaver weaver = new MonitorWeaver(method);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == MONITORENTER) {
        weaver.weaveEnter(instruction);
      } else if (instruction.getOpcode() == MONITOREXIT) {
        weaver.weaveExit(instruction);
      } else if (instruction instanceof MethodInsnNode call && hooks(call)) {
        weaver.weaveCall(call);
      }
    }
  }

  static boolean hooks(MethodInsnNode call) {
    return call.getOpcode() == INVOKESTATIC
        ? call.owner.equals("java/lang/Thread") && call.name.equals("holdsLock")
        : OBJECT_METHODS.containsKey(call.name + call.desc);
  }

  private void weaveCall(MethodInsnNode call) {
    if (call.getOpcode() != INVOKESTATIC) {
      call.name = requireNonNull(OBJECT_METHODS.get(call.name + call.desc));
      call.desc = "(" + OBJECT.getDescriptor() + call.desc.substring(1);
    }
    call.setOpcode(INVOKESTATIC);
    call.owner = Type.getInternalName(Monitors.class);
    call.itf = false;
  }

  private void weaveEnter(AbstractInsnNode enter) {
    if (!(enter.getPrevious() instanceof VarInsnNode store
        && store.getOpcode() == ASTORE
        && store.getPrevious().getOpcode() == DUP)) {
      throw unknownShape();
    }
    AbstractInsnNode body = Code.firstReal(enter.getNext());
    LabelNode handler =
        method.tryCatchBlocks.stream()
            .filter(range -> Code.firstReal(range.start) == body && unlocks(range, store.var))
            .findFirst()
            .orElseThrow(MonitorWeaver::unknownShape)
            .handler;
    code.insertBefore(store.getPrevious(), Code.hook(Monitors.class, "monitorFor", OBJECT, OBJECT));
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    code.insert(enter, between(start, "entered", store.var, end));
    method.tryCatchBlocks.add(0, new TryCatchBlockNode(start, end, handler, null));
  }

  private void weaveExit(AbstractInsnNode exit) {
    if (!(exit.getPrevious() instanceof VarInsnNode load)) {
      throw unknownShape();
    }
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    code.insert(exit, between(start, "exited", load.var, end));
    List<TryCatchBlockNode> ranges = new ArrayList<>();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (unlocks(range, load.var) && covers(range, exit)) {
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

  /** Tells whether a range's handler is the one that unlocks the monitor in this variable. */
  private static boolean unlocks(TryCatchBlockNode range, int monitor) {
    AbstractInsnNode first = Code.firstReal(range.handler);
    if (first != null && first.getOpcode() == ASTORE) {
      first = Code.firstReal(first.getNext());
    }
    return range.type == null
        && first instanceof VarInsnNode load
        && load.var == monitor
        && isMonitorExit(load.getNext());
  }

  private static boolean isMonitorExit(@Nullable AbstractInsnNode instruction) {
    return instruction != null && instruction.getOpcode() == MONITOREXIT;
  }

  private static UnweavableException unknownShape() {
    return new UnweavableException(
        "it locks a monitor in a way that javac does not. Compile it with javac, or use a"
            + " synchronized method");
  }
}
