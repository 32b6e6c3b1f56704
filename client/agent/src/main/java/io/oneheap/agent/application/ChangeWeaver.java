package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.V1_7;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.arrays.ArrayAccess;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.sharing.WatchedWrites;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.Loggers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Has an application with web sessions tell {@link WatchedWrites} of each write to a field or an
 * array, and of each call that changes an object of the JDK or a library. Such a call is known by
 * its name. Any other call of their code may change what it is given, so that is told too, unless
 * it is known only to read. So is its receiver, unless that is of a JDK's type whose changes are
 * all known by name. One more hook follows each such write or call, even one that throws.
 */
public final class ChangeWeaver {
  /** An application that lacks this class has no copies, and gets no hooks. */
  private static final String SESSIONS = "io/oneheap/spring/session/SessionBusyException";

  private static final Pattern CHANGES =
      Pattern.compile(
          "(add|append|clear|compute|delete|erase|insert|offer|poll|put|remove|replace|retain|set)"
              + "([A-Z].*)?|merge|pop|push|repeat|reverse|sort");

  private static final Pattern COPIED_JDK_TYPES =
      Pattern.compile(
          "java/lang/(StringBuilder|Appendable)|java/util/(concurrent/)?"
              + "\\w*(Collection|List|Set|SetView|Map|Queue|Deque|Iterator|Date)(\\$\\w+)?");

  /** No method of these changes its receiver. */
  private static final Pattern READ_ONLY_TYPES =
      Pattern.compile("java/lang/(Object|CharSequence|Iterable|Comparable)|\\[.*");

  /** Calls that change none of their arguments. They print, compare, check or collect them. */
  private static final Pattern READS =
      Pattern.compile(
          "java/(lang/(String|Object)|io/PrintStream|util/(Objects|Optional))\\..*"
              + "|java/text/\\w*Format\\.format|kotlin/jvm/internal/Intrinsics\\..*"
              + "|java/util/Arrays\\.(copyOf.*|equals|hashCode|stream|toString|deep.*)"
              + "|java/util/Collections\\.(disjoint|frequency|max|min|unmodifiable.*)"
              + "|("
              + COPIED_JDK_TYPES.pattern()
              + ")\\.(?!drainTo|toArray|getChars).*");

  private static final Pattern STATIC_CHANGES =
      Pattern.compile(
          "java/util/(Collections|Arrays)\\.(addAll|copy|fill|replaceAll|reverse|rotate|shuffle"
              + "|sort|swap|parallel(Prefix|SetAll|Sort))");

  /** Types that lead to nothing changeable. */
  private static final Pattern VALUES =
      Pattern.compile(
          "java/lang/(String|Boolean|Byte|Character|Short|Integer|Long|Float|Double|Class|Enum)"
              + "|java/(math|time)/.*");

  /** The hooks that {@link ArrayWeaver} has put in, and which operand each writes to. */
  private static final Map<String, Integer> ARRAY_HOOKS =
      Map.of(
          Type.getInternalName(ArrayAccess.class) + ".store", 1,
          Type.getInternalName(ArrayCalls.class) + ".setAll", 1,
          Type.getInternalName(ArrayCalls.class) + ".arraycopy", 3);

  private static final Type RUNNABLE = Type.getType(Runnable.class);

  private final MethodNode method;

  /** What the hooks before an instruction hand to the one after it. */
  private final Temporary after;

  /** Whether the current instruction has a hook yet, which has set {@link #after}. */
  private boolean isHooked;

  /** The hooked calls that may make a change and then throw. */
  private final Set<MethodInsnNode> mayStopHalfway = new LinkedHashSet<>();

  private ChangeWeaver(MethodNode method) {
    this.method = method;
    after = Temporary.in(method, RUNNABLE);
  }

  /** Finds the calls that are given an array which has just been filled. Comes before any pass. */
  public static Set<AbstractInsnNode> variadicCallsIn(MethodNode method) {
    Set<AbstractInsnNode> calls = new HashSet<>();
    int last = NOP;
    for (AbstractInsnNode instruction : method.instructions) {
      if (last == AASTORE && instruction instanceof MethodInsnNode) {
        calls.add(instruction);
      }
      last = instruction.getOpcode() < 0 ? last : instruction.getOpcode();
    }
    return calls;
  }

  /** Comes after the passes that replace writes. Returns whether it changed the method. */
  public static boolean weave(
      ClassNode node, MethodNode method, Set<AbstractInsnNode> variadic, Hierarchy hierarchy) {
    if (hierarchy.lineage(SESSIONS).isEmpty()) {
      return false;
    }
    int size = method.instructions.size();
    ChangeWeaver weaver = new ChangeWeaver(method);
    weaver.weaveAll(variadic, hierarchy);
    if (!weaver.mayStopHalfway.isEmpty()) {
      weaver.hookThrows(node);
    }
    return method.instructions.size() != size;
  }

  /** Hooks a setter of {@code Field} or {@code Array}, in a library too. */
  static void weaveReflectiveWrite(MethodNode method, MethodInsnNode setter) {
    ChangeWeaver weaver = new ChangeWeaver(method);
    weaver.hookBefore(setter, operandsAfter(setter, 1), "writing");
    weaver.hookAfter(setter);
  }

  private void weaveAll(Set<AbstractInsnNode> variadic, Hierarchy hierarchy) {
    int locals = method.maxLocals;
    int mostLocals = locals;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      method.maxLocals = locals; // The variables of one hook serve the next.
      if (instruction instanceof MethodInsnNode call) {
        weaveCall(call, hierarchy);
        if (!call.owner.startsWith("io/oneheap/")
            && leavesApplication(call, hierarchy)
            && !onlyReads(call)) {
          mostLocals = Math.max(mostLocals, method.maxLocals);
          method.maxLocals = locals;
          hookOperands(call, variadic.contains(call));
        }
      } else if (instruction instanceof FieldInsnNode write
          && write.getOpcode() == PUTFIELD
          && !method.name.equals("<init>")
          && mayBeCopied(write, hierarchy)) {
        hookBefore(write, List.of(Type.getType(write.desc)), "writing");
      }
      hookAfter(instruction);
      mostLocals = Math.max(mostLocals, method.maxLocals);
    }
    method.maxLocals = mostLocals;
  }

  /** The receiver is operand 0, whether or not there is one. */
  private void weaveCall(MethodInsnNode call, Hierarchy hierarchy) {
    String name = call.owner + "." + call.name;
    if (call.getOpcode() != INVOKESTATIC) {
      if (CHANGES.matcher(call.name).matches() && mayRunUnwoven(call, hierarchy)) {
        hookBefore(call, operandsAfter(call, 0), "changing");
      }
    } else if (call.name.startsWith(Woven.SETTER_PREFIX) || ARRAY_HOOKS.containsKey(name)) {
      int operand = ARRAY_HOOKS.getOrDefault(name, 1);
      hookBefore(call, operandsAfter(call, operand), "writing");
    } else if (STATIC_CHANGES.matcher(name).matches()) {
      hookBefore(call, operandsAfter(call, 1), "changing");
    }
  }

  private static List<Type> operandsAfter(MethodInsnNode call, int operand) {
    List<Type> arguments = List.of(Type.getArgumentTypes(call.desc));
    return arguments.subList(operand, arguments.size());
  }

  /** Gives a hook the operand below the {@code later} ones, and the last, which may be stored. */
  private void hookBefore(AbstractInsnNode change, List<Type> later, String hook) {
    List<Temporary> kept = later.stream().map(type -> Temporary.in(method, type)).toList();
    int last = later.size() - 1;
    InsnList before = new InsnList();
    kept.forEach(operand -> before.insert(operand.store()));
    before.add(new InsnNode(DUP));
    before.add(
        last >= 0 && Code.isReference(later.get(last))
            ? kept.get(last).load()
            : new InsnNode(ACONST_NULL));
    before.add(Code.hook(WatchedWrites.class, hook, RUNNABLE, Code.OBJECT, Code.OBJECT));
    before.add(after.store());
    isHooked = true;
    kept.forEach(operand -> before.add(operand.take()));
    method.instructions.insertBefore(change, before);
  }

  private void hookAfter(AbstractInsnNode change) {
    if (isHooked) {
      MethodInsnNode done = Code.hook(WatchedWrites.class, "done", Type.VOID_TYPE, RUNNABLE);
      method.instructions.insert(change, Code.listOf(after.load(), done));
      isHooked = false;
      if (change instanceof MethodInsnNode call && !call.name.startsWith(Woven.SETTER_PREFIX)) {
        mayStopHalfway.add(call);
      }
    }
  }

  /** Outside every range, one handler serves all calls, since it needs no other variable. */
  private void hookThrows(ClassNode node) {
    boolean hasFrames = (node.version & 0xFFFF) >= V1_7;
    boolean isConstructor = method.name.equals("<init>");
    boolean needsTypes = hasFrames && (isConstructor || !method.tryCatchBlocks.isEmpty());
    StackTypes types =
        needsTypes ? new StackTypes(node.name, method, mayStopHalfway::contains) : new StackTypes();
    Map<MethodInsnNode, List<TryCatchBlockNode>> ranges = new HashMap<>();
    mayStopHalfway.forEach(call -> ranges.put(call, CallHandler.rangesAround(method, call)));
    CallHandler outermost = null;
    for (MethodInsnNode call : mayStopHalfway) {
      List<TryCatchBlockNode> around = Objects.requireNonNull(ranges.get(call));
      if (!isConstructor && around.isEmpty()) {
        if (outermost == null) {
          var frame = hasFrames ? StackTypes.handlerFrame(List.of(), List.of(after)) : null;
          outermost = handler(around, frame);
        }
        outermost.cover(call);
      } else if (!isConstructor || !mayCallSuper(call, types)) { // No handler may span that call.
        handler(around, types.handlerFrameAt(call, List.of())).cover(call);
      }
    }
  }

  private static boolean mayCallSuper(MethodInsnNode call, StackTypes types) {
    int words = (Type.getArgumentsAndReturnSizes(call.desc) >> 2) - 1;
    return call.name.equals("<init>")
        && (!types.knowsTypes() || types.isUnconstructedThis(call, words));
  }

  private CallHandler handler(List<TryCatchBlockNode> ranges, @Nullable FrameNode frame) {
    MethodInsnNode threw =
        Code.hook(
            WatchedWrites.class, "threw", Type.VOID_TYPE, UnwindingWeaver.THROWABLE, RUNNABLE);
    return new CallHandler(
        method, ranges, frame, Code.listOf(new InsnNode(DUP), after.load(), threw));
  }

  private void hookOperands(MethodInsnNode call, boolean isVariadic) {
    List<Type> types = operandsAfter(call, 0);
    boolean hasReceiver =
        call.getOpcode() != INVOKESTATIC
            && !call.name.equals("<init>")
            && mayLeadToCopy(Type.getObjectType(call.owner))
            && !COPIED_JDK_TYPES.matcher(call.owner).matches()
            && !READ_ONLY_TYPES.matcher(call.owner).matches();
    if (!hasReceiver && types.stream().noneMatch(ChangeWeaver::mayLeadToCopy)) {
      return;
    }
    List<Temporary> kept = types.stream().map(type -> Temporary.in(method, type)).toList();
    InsnList before = new InsnList();
    kept.forEach(operand -> before.insert(operand.store()));
    if (hasReceiver) {
      before.add(new InsnNode(DUP));
      before.add(handOver("handing"));
    }
    for (int i = 0; i < types.size(); i++) {
      if (mayLeadToCopy(types.get(i))) {
        before.add(kept.get(i).load());
        before.add(handOver(isVariadic && i == types.size() - 1 ? "handingEach" : "handing"));
      }
    }
    kept.forEach(operand -> before.add(operand.take()));
    method.instructions.insertBefore(call, before);
  }

  /** Gives a hook the operand that is on the stack. */
  private InsnList handOver(String hook) {
    AbstractInsnNode earlier = isHooked ? after.load() : new InsnNode(ACONST_NULL);
    isHooked = true;
    return Code.listOf(
        earlier,
        Code.hook(WatchedWrites.class, hook, RUNNABLE, Code.OBJECT, RUNNABLE),
        after.store());
  }

  private static boolean onlyReads(MethodInsnNode call) {
    return READS.matcher(call.owner + "." + call.name).matches()
        || Loggers.isLogger(call.owner.replace('/', '.'));
  }

  private static boolean mayLeadToCopy(Type type) {
    return Code.isReference(type) && !VALUES.matcher(type.getInternalName()).matches();
  }

  private static boolean mayRunUnwoven(MethodInsnNode call, Hierarchy hierarchy) {
    return call.owner.startsWith("java/")
        ? COPIED_JDK_TYPES.matcher(call.owner).matches()
        : leavesApplication(call, hierarchy);
  }

  private static boolean leavesApplication(MethodInsnNode call, Hierarchy hierarchy) {
    return !hierarchy.isNamed(call.owner)
        || hierarchy
            .findSupertype(call.owner, each -> each.methods().containsKey(call.name + call.desc))
            .filter(declarer -> !hierarchy.isNamed(declarer.name()))
            .isPresent();
  }

  /** A field that has no accessor is still copied, unless it is transient. */
  private static boolean mayBeCopied(FieldInsnNode write, Hierarchy hierarchy) {
    return hierarchy.lineage(write.owner).stream()
        .map(each -> each.field(write.name, write.desc))
        .anyMatch(field -> field != null && (field.access & (ACC_TRANSIENT | ACC_SYNTHETIC)) == 0);
  }
}
