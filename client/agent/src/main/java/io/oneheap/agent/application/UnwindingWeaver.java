package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.JSR;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.TOP;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.monitors.Unwinding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells {@link Unwinding} of the exceptions that pass through a method which may unlock: one with a
 * call in a {@code finally} clause, a try-with-resources, or a call of {@code unlock}. A method
 * that may catch OneHeap's exception tells when it ends, and when each pass of its loops does,
 * since the exception may have skipped an unlock in another method. Libraries' methods are woven
 * like the program's own.
 *
 * <p>No hook runs at the start of a handler for an {@code Error}, since on a full stack that call
 * would skip the program's own cleanup.
 */
public final class UnwindingWeaver {
  static final Type THROWABLE = Type.getType(Throwable.class);
  private static final String EXCEPTION = Type.getInternalName(Exception.class);

  /** A handler for one of these catches OneHeap's exceptions too. */
  public static final Set<String> BROAD =
      Set.of(THROWABLE.getInternalName(), EXCEPTION, Type.getInternalName(RuntimeException.class));

  private static final String OWN_EXCEPTIONS = "io/oneheap/[^/]*";
  private static final Set<String> LOCKING = Set.of("lock", "lockInterruptibly", "tryLock");

  private final MethodNode method;
  private final InsnList code;

  /**
   * The handlers that call something and then rethrow, each with its last load of the exception.
   */
  private final Map<LabelNode, VarInsnNode> cleanups = new LinkedHashMap<>();

  /** The catch clauses that unlock and always throw, each with that throw. */
  private final Map<LabelNode, Rethrow> rethrows = new LinkedHashMap<>();

  private record Rethrow(AbstractInsnNode instruction, int caughtIn) {}

  private final List<AbstractInsnNode> unlocks = new ArrayList<>();
  private boolean locks;

  private UnwindingWeaver(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
    method.tryCatchBlocks.forEach(this::noteIfCleanup);
    method.tryCatchBlocks.forEach(this::noteIfRethrow);
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof MethodInsnNode call) {
        locks |= LOCKING.contains(call.name);
        if (isUnlock(call.name, call.desc)) {
          unlocks.add(call);
        }
      }
    }
  }

  public static void weave(MethodNode method) {
    new UnwindingWeaver(method).weave();
  }

  static boolean isUnlock(String name, String descriptor) {
    return name.equals("unlock") && descriptor.equals("()V");
  }

  /** Takes the class that a handler names, or null for a {@code finally} clause. */
  static boolean catchesAll(@Nullable String type) {
    return type == null || type.equals(THROWABLE.getInternalName());
  }

  private void weave() {
    List<TryCatchBlockNode> swallowing =
        method.tryCatchBlocks.stream().filter(this::maySwallow).toList();
    if (!swallowing.isEmpty()) {
      weaveLoops(swallowing);
    }
    catchesAroundUnlocking().forEach(this::weaveCatch);
    cleanups.forEach(this::weaveCleanup);
    rethrows.forEach(this::weaveRethrow);
    boolean mayUnlock = !cleanups.isEmpty() || !unlocks.isEmpty();
    if (mayUnlock && !method.name.equals("<init>")) { // No handler may span the call of `super`.
      weaveBody();
    } else if (!swallowing.isEmpty()) {
      weaveReturns(new LabelNode());
    }
  }

  private boolean maySwallow(TryCatchBlockNode range) {
    return range.type != null
        && (BROAD.contains(range.type) || range.type.matches(OWN_EXCEPTIONS))
        && !cleanups.containsKey(range.handler);
  }

  /** Ends a stretch with each pass of a loop around such a catch clause, as a worker's loop is. */
  private void weaveLoops(List<TryCatchBlockNode> swallowing) {
    Map<LabelNode, List<JumpInsnNode>> backJumps = new LinkedHashMap<>();
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof JumpInsnNode jump
          && jump.getOpcode() != JSR
          && isBefore(jump.label, jump)) {
        backJumps.computeIfAbsent(jump.label, head -> new ArrayList<>()).add(jump);
      }
    }
    backJumps.forEach(
        (head, jumps) -> {
          JumpInsnNode last = jumps.get(jumps.size() - 1);
          if (swallowing.stream()
              .anyMatch(range -> !isBefore(range.start, head) && isBefore(range.handler, last))) {
            Temporary mark = markAt(head);
            if (head.getPrevious() instanceof JumpInsnNode entry && !jumps.contains(entry)) {
              code.insertBefore(entry, marking(mark)); // ecj enters a loop at its last test.
            }
            jumps.forEach(jump -> code.insertBefore(jump, ended(mark)));
          }
        });
  }

  private void noteIfCleanup(TryCatchBlockNode range) {
    if (!catchesAll(range.type)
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

  /**
   * Only a clause whose every path ends in one throw counts. Any other may recover, and go on with
   * the writes. So may one that names OneHeap's exception, since it was written with that in mind.
   */
  private void noteIfRethrow(TryCatchBlockNode range) {
    if (range.type == null
        || range.type.matches(OWN_EXCEPTIONS)
        || cleanups.containsKey(range.handler)
        || !(firstOfClause(range.handler) instanceof VarInsnNode store)
        || store.getOpcode() != ASTORE) {
      return;
    }
    boolean unlocking = false;
    boolean inScope = true; // A frame may forget the variable, unless the clause loads it later.
    Set<LabelNode> ahead = new HashSet<>();
    for (AbstractInsnNode next = store.getNext(); next != null; next = next.getNext()) {
      int opcode = next.getOpcode();
      if (opcode == ATHROW && unlocking && inScope && ahead.isEmpty()) {
        rethrows.put(range.handler, new Rethrow(next, store.var));
      }
      if (opcode == ATHROW
          || (opcode >= JSR && opcode <= RETURN)
          || (opcode >= ISTORE && opcode <= ASTORE && ((VarInsnNode) next).var <= store.var)) {
        return;
      } else if (next instanceof JumpInsnNode jump) {
        if (isBefore(jump, jump.label) || isBefore(jump.label, store)) {
          ahead.add(jump.label);
        }
      } else if (next instanceof LabelNode label) {
        ahead.remove(label);
      } else if (next instanceof FrameNode) {
        inScope = false;
      }
      inScope |= opcode == ALOAD && ((VarInsnNode) next).var == store.var;
      unlocking |= next instanceof MethodInsnNode call && isUnlock(call.name, call.desc);
    }
  }

  /** Passes over the guard that a catch clause begins with in the named packages. */
  private static @Nullable AbstractInsnNode firstOfClause(LabelNode handler) {
    AbstractInsnNode first = Code.firstReal(handler);
    return first != null
            && first.getOpcode() == DUP
            && first.getNext() instanceof MethodInsnNode guard
        ? Code.firstReal(guard.getNext())
        : first;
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
    Temporary mark = markAt(tryStart);
    ifException(method, handler, Code.listOf(new InsnNode(DUP), mark.load(), leftHook()));
  }

  private Temporary markAt(LabelNode start) {
    Temporary mark = Temporary.everywhereIn(method);
    AbstractInsnNode first = firstReal(start);
    if (first.getOpcode() == NEW) { // Frames name a new object by the label just before it.
      code.insert(first, marking(mark));
    } else {
      code.insertBefore(first, marking(mark));
    }
    return mark;
  }

  private MethodInsnNode leftHook() {
    boolean onlyUnlocks = !locks && !unlocks.isEmpty() && cleanups.isEmpty();
    return hook(onlyUnlocks ? "leftUnlocker" : "left", OBJECT);
  }

  private void weaveRethrow(LabelNode handler, Rethrow rethrow) {
    ifException(method, handler, Code.listOf(new InsnNode(DUP), hook("beginCleanup")));
    code.insertBefore(
        rethrow.instruction,
        Code.listOf(new VarInsnNode(ALOAD, rethrow.caughtIn), hook("endCleanup")));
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
    ifException(method, handler, Code.listOf(new InsnNode(DUP), hook("beginCleanup")));
    code.insert(lastLoad, Code.listOf(new InsnNode(DUP), hook("endCleanup")));
  }

  /** Makes the whole method a stretch, puts {@code start} at its start, and returns its mark. */
  private Temporary weaveReturns(LabelNode start) {
    Temporary mark = Temporary.everywhereIn(method);
    InsnList opening = marking(mark);
    opening.add(start);
    code.insert(code.getFirst().getNext(), opening); // After the variable's first store.
    for (AbstractInsnNode exit : code.toArray()) {
      if (exit.getOpcode() >= IRETURN && exit.getOpcode() <= RETURN) {
        code.insertBefore(exit, ended(mark));
      }
    }
    return mark;
  }

  private static InsnList ended(Temporary mark) {
    return Code.listOf(mark.load(), Code.hook(Unwinding.class, "ended", VOID_TYPE, OBJECT));
  }

  private void weaveBody() {
    LabelNode start = new LabelNode();
    LabelNode handler = new LabelNode();
    Temporary mark = weaveReturns(start);
    List<Object> locals = new ArrayList<>(Collections.nCopies(mark.index(), TOP));
    locals.add(OBJECT.getInternalName());
    code.add(
        Code.listOf(
            handler,
            new FrameNode(F_NEW, locals.size(), locals.toArray(), 1, new Object[] {EXCEPTION}),
            new InsnNode(DUP),
            mark.load(),
            leftHook(),
            new InsnNode(ATHROW)));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, EXCEPTION));
  }

  /** Starts a handler with a call, which is made unless the handler has caught an error. */
  public static void ifException(MethodNode method, LabelNode handler, InsnList call) {
    FrameNode frame = frameAt(handler);
    LabelNode after = new LabelNode();
    call.insert(
        Code.listOf(
            new InsnNode(DUP),
            new TypeInsnNode(INSTANCEOF, EXCEPTION),
            new JumpInsnNode(IFEQ, after)));
    call.add(after);
    if (frame != null) {
      call.add(
          new FrameNode(
              F_NEW, frame.local.size(), frame.local.toArray(), 1, frame.stack.toArray()));
    }
    call.add(new InsnNode(NOP));
    method.instructions.insert(frame != null ? frame : handler, call);
  }

  /** Returns null for a class file with no frames. */
  private static @Nullable FrameNode frameAt(LabelNode handler) {
    for (AbstractInsnNode next = handler; next.getOpcode() < 0; next = next.getNext()) {
      if (next instanceof FrameNode frame) {
        return frame;
      }
    }
    return null;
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
