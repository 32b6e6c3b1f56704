package io.oneheap.agent;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.TOP;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.monitors.Unwinding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells {@link Unwinding} of the exceptions that pass through a method which may unlock: one with a
 * call in a {@code finally} clause, a try-with-resources, or a call of {@code unlock}.
 *
 * <p>No hook runs at the start of a handler for an {@code Error}, since on a full stack that call
 * would skip the program's own cleanup.
 */
final class UnwindingWeaver {
  static final Type THROWABLE = Type.getType(Throwable.class);
  private static final String EXCEPTION = Type.getInternalName(Exception.class);
  private static final Set<String> LOCKING = Set.of("lock", "lockInterruptibly", "tryLock");

  private final MethodNode method;
  private final InsnList code;

  /**
   * The handlers that call something and then rethrow, each with its last load of the exception.
   */
  private final Map<LabelNode, VarInsnNode> cleanups = new LinkedHashMap<>();

  private final List<AbstractInsnNode> unlocks = new ArrayList<>();
  private boolean locks;

  private UnwindingWeaver(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
    method.tryCatchBlocks.forEach(this::noteIfCleanup);
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof MethodInsnNode call) {
        locks |= LOCKING.contains(call.name);
        if (call.name.equals("unlock") && call.desc.equals("()V")) {
          unlocks.add(call);
        }
      }
    }
  }

  static void weave(MethodNode method) {
    UnwindingWeaver weaver = new UnwindingWeaver(method);
    if (!weaver.cleanups.isEmpty() || !weaver.unlocks.isEmpty()) {
      weaver.weave();
    }
  }

  private void weave() {
    catchesAroundUnlocking().forEach(this::weaveCatch);
    cleanups.forEach(this::weaveCleanup);
    if (!method.name.equals("<init>")) { // No handler may span the call of `super`.
      weaveBody();
    }
  }

  private void noteIfCleanup(TryCatchBlockNode range) {
    boolean catchesAll = range.type == null || range.type.equals(THROWABLE.getInternalName());
    if (!catchesAll
        || !(Code.firstReal(range.handler) instanceof VarInsnNode store)
        || store.getOpcode() != ASTORE) {
      return;
    }
    boolean calls = false;
    for (AbstractInsnNode next = store.getNext(); next != null; next = next.getNext()) {
      if (next.getOpcode() == MONITOREXIT && !calls) {
        return; // MonitorWeaver sees to a monitor's handler.
      } else if (next instanceof MethodInsnNode call) {
        calls |= !call.owner.equals("kotlin/jvm/internal/InlineMarker");
      } else if (next instanceof VarInsnNode access && access.var == store.var) {
        AbstractInsnNode after = Code.firstReal(access.getNext());
        boolean rethrows = after != null && after.getOpcode() == ATHROW;
        if (access.getOpcode() == ALOAD && rethrows && calls) {
          cleanups.put(range.handler, access);
        }
        if (access.getOpcode() != ALOAD || rethrows) {
          return;
        }
      }
    }
  }

  /** Returns each catch clause whose try block should unlock, with the start of that block. */
  private Map<LabelNode, LabelNode> catchesAroundUnlocking() {
    List<AbstractInsnNode> unlocking = new ArrayList<>(unlocks);
    unlocking.addAll(cleanups.values());
    Map<LabelNode, LabelNode> starts = new LinkedHashMap<>();
    List<LabelNode> around = new ArrayList<>();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (range.type != null && !cleanups.containsKey(range.handler)) {
        starts.merge(range.handler, range.start, (a, b) -> isBefore(a, b) ? a : b);
        if (unlocking.stream()
            .anyMatch(at -> isBefore(range.start, at) && isBefore(at, range.end))) {
          around.add(range.handler);
        }
      }
    }
    starts.keySet().retainAll(around);
    return starts;
  }

  private boolean isBefore(AbstractInsnNode one, AbstractInsnNode other) {
    return code.indexOf(one) < code.indexOf(other);
  }

  private void weaveCatch(LabelNode handler, LabelNode tryStart) {
    Temporary mark = Temporary.everywhereIn(method);
    AbstractInsnNode first = firstReal(tryStart);
    if (first.getOpcode() == NEW) { // Frames name a new object by the label just before it.
      code.insert(first, marking(mark));
    } else {
      code.insertBefore(first, marking(mark));
    }
    ifException(handler, Code.listOf(new InsnNode(DUP), mark.load(), hook("left", OBJECT)));
  }

  private void weaveCleanup(LabelNode handler, VarInsnNode lastLoad) {
    // A compiler may let a handler cover its own first store. The JIT refuses a call there.
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (range.handler == handler
          && isBefore(handler, range.end)
          && !isBefore(handler, range.start)) {
        range.end = handler;
      }
    }
    method.tryCatchBlocks.removeIf(range -> range.start == range.end);
    ifException(handler, Code.listOf(new InsnNode(DUP), hook("beginCleanup")));
    code.insert(lastLoad, Code.listOf(new InsnNode(DUP), hook("endCleanup")));
  }

  private void weaveBody() {
    Temporary mark = Temporary.everywhereIn(method);
    LabelNode start = new LabelNode();
    LabelNode handler = new LabelNode();
    InsnList opening = marking(mark);
    opening.add(start);
    code.insert(code.getFirst().getNext(), opening); // After the variable's first store.

    List<Object> locals = new ArrayList<>(Collections.nCopies(mark.index(), TOP));
    locals.add(OBJECT.getInternalName());
    boolean onlyUnlocks = !locks && !unlocks.isEmpty() && cleanups.isEmpty();
    code.add(
        Code.listOf(
            handler,
            new FrameNode(F_NEW, locals.size(), locals.toArray(), 1, new Object[] {EXCEPTION}),
            new InsnNode(DUP),
            mark.load(),
            hook(onlyUnlocks ? "leftUnlocker" : "left", OBJECT),
            new InsnNode(ATHROW)));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, EXCEPTION));
  }

  /** Starts a handler with a call, which is made unless the handler has caught an error. */
  private void ifException(LabelNode handler, InsnList call) {
    FrameNode frame = frameAt(handler);
    LabelNode after = new LabelNode();
    call.insert(
        Code.listOf(
            new InsnNode(DUP),
            new TypeInsnNode(INSTANCEOF, EXCEPTION),
            new JumpInsnNode(IFEQ, after)));
    call.add(after);
    call.add(
        new FrameNode(F_NEW, frame.local.size(), frame.local.toArray(), 1, frame.stack.toArray()));
    call.add(new InsnNode(NOP));
    code.insert(frame, call);
  }

  private static FrameNode frameAt(LabelNode handler) {
    for (AbstractInsnNode next = handler; next.getOpcode() < 0; next = next.getNext()) {
      if (next instanceof FrameNode frame) {
        return frame;
      }
    }
    throw new UnweavableException("one of its exception handlers has no stack map. Recompile it");
  }

  private static AbstractInsnNode firstReal(LabelNode label) {
    return Objects.requireNonNull(Code.firstReal(label));
  }

  private static InsnList marking(Temporary mark) {
    return Code.listOf(Code.hook(Unwinding.class, "mark", OBJECT), mark.store());
  }

  private static MethodInsnNode hook(String name, Type mark) {
    return Code.hook(Unwinding.class, name, VOID_TYPE, THROWABLE, mark);
  }

  private static MethodInsnNode hook(String name) {
    return Code.hook(Unwinding.class, name, VOID_TYPE, THROWABLE);
  }
}
