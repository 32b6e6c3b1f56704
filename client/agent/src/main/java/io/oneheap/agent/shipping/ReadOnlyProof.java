package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import io.oneheap.agent.classfile.Flow;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.agent.classfile.Reach;
import io.oneheap.agent.shipping.Origins.Kind;
import io.oneheap.agent.shipping.Origins.Origin;
import io.oneheap.runtime.shipping.ReadOnlyBodies;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Shows that a locked body, with all that it calls, only reads shared state. A sealed rendering may
 * then run it on its own moment. Whatever is in doubt has no proof.
 *
 * <p>The code does not say which objects are shared, or which override a call reaches. So a proof
 * assumes that of the objects that fields lead to from its <i>root</i>, which is the method's
 * receiver or else the monitor. {@link ReadOnlyBodies} checks those as the lock is taken.
 */
final class ReadOnlyProof {
  private static final int MAX_CALLEES = 32;

  /** The methods of the JDK's collections, atomics and locks that run no code of an element. */
  private static final Pattern QUERIES =
      Pattern.compile(
          "(size|isEmpty|get|getFirst|getLast|hasNext|next|toArray|clone|sum|intValue|longValue"
              + "|lock|unlock)\\(I?\\).*");

  /** Those that copy the collection or the array that they are given. */
  private static final Set<String> COPIES =
      Set.of("java/util/ArrayList.<init>", "java/util/List.copyOf", "java/util/Arrays.copyOf");

  /** Those that do not look into the objects that they are given. */
  private static final Pattern BLIND =
      Pattern.compile(
          "java/lang/((Object|Record)\\.<init>|Enum\\.(name|ordinal))"
              + "|java/util/(Objects\\.requireNonNull|Optional\\.(of|ofNullable|empty)|List\\.of"
              + "|Collections\\.unmodifiable\\w+)|kotlin/jvm/internal/(Intrinsics\\.check|Inline).*");

  private final Checks checks;
  private final Hierarchy hierarchy;
  private final Set<String> assumptions = new LinkedHashSet<>();
  private String root = Origins.THIS;
  private int callees;

  private ReadOnlyProof(Checks checks, Hierarchy hierarchy) {
    this.checks = checks;
    this.hierarchy = hierarchy;
  }

  /**
   * Returns the proof for a body in unwoven code, if there is one.
   *
   * @param lock the instruction that {@link #takesLock}, or null for the method's own lock
   */
  static @Nullable ReadOnlyProof of(
      MethodNode method, @Nullable AbstractInsnNode lock, Checks checks, Hierarchy hierarchy) {
    ReadOnlyProof proof = new ReadOnlyProof(checks, hierarchy);
    try {
      Frame<BasicValue>[] frames = analyze(method, List.of());
      boolean holds =
          lock == null
              ? proof.onlyReads(method, frames, any -> true)
              : proof.blockOnlyReads(method, frames, lock);
      return holds ? proof : null;
    } catch (AnalyzerException unusualCode) {
      return null;
    }
  }

  static boolean takesLock(AbstractInsnNode instruction) {
    return instruction.getOpcode() == MONITORENTER || callsLock(instruction, "lock");
  }

  /** Tells whether the root is the method's receiver. If not, it is the lock. */
  boolean startsFromThis() {
    return root.equals(Origins.THIS);
  }

  String assumptions() {
    return String.join("\n", assumptions);
  }

  private static boolean callsLock(AbstractInsnNode instruction, String name) {
    return instruction instanceof MethodInsnNode call
        && call.owner.startsWith("java/util/concurrent/locks/")
        && call.name.equals(name)
        && call.desc.equals("()V");
  }

  private static Frame<BasicValue>[] analyze(MethodNode method, List<Origin> arguments)
      throws AnalyzerException {
    return new Analyzer<>(new Origins(arguments)).analyze("java/lang/Object", method);
  }

  private boolean blockOnlyReads(
      MethodNode method, Frame<BasicValue>[] frames, AbstractInsnNode enter)
      throws AnalyzerException {
    Flow flow = new Flow(method);
    Origin lock = top(frames[flow.indexOf(enter)]);
    if (lock.kind != Kind.EXACT && !(lock.kind == Kind.VIEW && isUnderRoot(lock))) {
      return false;
    }
    root = isUnderRoot(lock) ? root : lock.path;
    BitSet body =
        flow.reachedFrom(
            flow.indexOf(enter) + 1,
            each ->
                (each.getOpcode() == MONITOREXIT || callsLock(each, "unlock"))
                    && top(frames[flow.indexOf(each)]).equals(lock));
    // After a second hold of the same lock, the first release is not the body's end.
    return body.stream().noneMatch(i -> takesLock(flow.code[i]) && top(frames[i]).equals(lock))
        && onlyReads(method, frames, body::get);
  }

  private boolean onlyReads(MethodNode method, Frame<BasicValue>[] frames, IntPredicate part)
      throws AnalyzerException {
    for (int i = 0; i < frames.length; i++) {
      if (part.test(i) && frames[i] != null && !onlyReads(method.instructions.get(i), frames[i])) {
        return false;
      }
    }
    return true;
  }

  private boolean onlyReads(AbstractInsnNode instruction, Frame<BasicValue> frame)
      throws AnalyzerException {
    int opcode = instruction.getOpcode();
    Check check = checks.of(instruction);
    if (check instanceof Check.Trap
        || check instanceof Check.Clock
        || !checks.ofClassUses(instruction).isEmpty()) {
      return false;
    } else if (instruction instanceof MethodInsnNode call) {
      int count = Type.getArgumentCount(call.desc) + (opcode == INVOKESTATIC ? 0 : 1);
      return callOnlyReads(call, operands(frame, count));
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      return areValues(operands(frame, Type.getArgumentCount(call.desc)));
    } else if (opcode >= IALOAD && opcode <= SALOAD) {
      return assume(operands(frame, 2).get(0), ReadOnlyBodies.ANY_CLASS);
    } else if (opcode >= IASTORE && opcode <= SASTORE) {
      return areValues(operands(frame, 3));
    }
    return switch (opcode) {
      case GETFIELD ->
          isFinal((FieldInsnNode) instruction) || assume(top(frame), ReadOnlyBodies.ANY_CLASS);
      case MONITORENTER -> assume(top(frame), ReadOnlyBodies.ANY_CLASS);
      case GETSTATIC -> Origins.isValue(Type.getType(((FieldInsnNode) instruction).desc));
      case PUTFIELD -> operands(frame, 2).get(0).kind == Kind.MADE;
      default -> true;
    };
  }

  private boolean isFinal(FieldInsnNode access) {
    return hierarchy.lineage(access.owner).stream()
        .flatMap(each -> Stream.ofNullable(each.field(access.name, access.desc)))
        .limit(1)
        .anyMatch(field -> (field.access & ACC_FINAL) != 0);
  }

  private boolean callOnlyReads(MethodInsnNode call, List<Origin> operands)
      throws AnalyzerException {
    String name = call.name + call.desc;
    Outline declarer =
        hierarchy.isNamed(call.owner)
            ? hierarchy
                .findSupertype(call.owner, each -> each.methods().containsKey(name))
                .orElse(null)
            : null;
    if (declarer == null || declarer.reach() != Reach.INSTANCES) {
      return jdkOnlyReads(declarer == null ? call.owner : declarer.name(), call, operands);
    }
    int access = declarer.methods().getOrDefault(name, 0);
    boolean isBound =
        call.getOpcode() == INVOKESPECIAL
            || (access & (ACC_STATIC | ACC_PRIVATE | ACC_FINAL)) != 0
            || (declarer.access() & ACC_FINAL) != 0;
    if ((access & ACC_ABSTRACT) != 0
        || ++callees > MAX_CALLEES
        || (!isBound && !assume(operands.get(0), call.owner.replace('/', '.')))
        || ((access & ACC_SYNCHRONIZED) != 0
            && !assume(operands.get(0), ReadOnlyBodies.ANY_CLASS))) {
      return false;
    }
    MethodNode callee = hierarchy.codeOf(declarer.name(), name).orElse(null);
    return callee != null && onlyReads(callee, analyze(callee, operands), any -> true);
  }

  /** Takes a call that is on the {@link AllowList}. */
  private boolean jdkOnlyReads(String owner, MethodInsnNode call, List<Origin> operands) {
    String method = owner + "." + call.name;
    if (areValues(operands) || BLIND.matcher(method).matches()) {
      return true;
    } else if (COPIES.contains(method)) {
      return operands.stream()
          .filter(each -> each.kind != Kind.VALUE)
          .skip(call.getOpcode() == INVOKESTATIC ? 0 : 1)
          .allMatch(each -> assume(each, ReadOnlyBodies.JDK_CLASS));
    }
    return (Origins.VIEWING.contains(call.name) || QUERIES.matcher(call.name + call.desc).matches())
        && assume(operands.get(0), ReadOnlyBodies.JDK_CLASS);
  }

  /** Assumes that an object is in the heap, and of a class. Returns false if none could check. */
  private boolean assume(Origin object, String type) {
    if (!isUnderRoot(object)
        || (object.kind == Kind.INSIDE && !type.equals(ReadOnlyBodies.ANY_CLASS))) {
      return false;
    }
    assumptions.add(type + object.path.substring(root.length()));
    return true;
  }

  private boolean isUnderRoot(Origin object) {
    return (object.path + " ").startsWith(root + " ");
  }

  private static boolean areValues(List<Origin> operands) {
    return operands.stream().allMatch(each -> each.kind == Kind.VALUE);
  }

  /** Dead code has no frame. */
  private static Origin top(@Nullable Frame<BasicValue> frame) {
    return frame == null ? Origin.UNKNOWN : operands(frame, 1).get(0);
  }

  private static List<Origin> operands(Frame<BasicValue> frame, int count) {
    return IntStream.range(frame.getStackSize() - count, frame.getStackSize())
        .mapToObj(index -> Origin.of(frame.getStack(index)))
        .toList();
  }
}
