package io.oneheap.agent;

import static io.oneheap.runtime.sharing.UsedNumbers.ABOVE;
import static io.oneheap.runtime.sharing.UsedNumbers.BELOW;
import static io.oneheap.runtime.sharing.UsedNumbers.EQUAL;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.DREM;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPLE;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.agent.classfile.Uses;
import io.oneheap.agent.classfile.Uses.Use;
import io.oneheap.runtime.sharing.UsedNumbers;
import io.oneheap.runtime.types.Loggers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link UsedNumbers} of a collection's size that a method only logs or compares, and of a
 * comparison of an atomic's value that decides whether the method adds to an atomic.
 */
final class NumberWeaver {
  private static final Set<String> ATOMICS =
      Set.of("java/util/concurrent/atomic/AtomicInteger", "java/util/concurrent/atomic/AtomicLong");
  private static final Set<String> ADDITIONS =
      Set.of(
          "incrementAndGet",
          "decrementAndGet",
          "addAndGet",
          "getAndIncrement",
          "getAndDecrement",
          "getAndAdd");

  private static final Set<String> VIEWS = Set.of("keySet", "values", "entrySet");

  /** What a view may be made for, with no walk that the program sees. */
  private static final Set<String> REMOVALS =
      Set.of("remove", "removeIf", "removeAll", "retainAll");

  /** Their methods only pass a value on, as a box or as a text. */
  private static final Set<String> WRAPPERS =
      Set.of("java/lang/Integer", "java/lang/Long", "java/lang/String", "java/lang/StringBuilder");

  /** In the order of the opcodes, from {@code IFEQ} or {@code IF_ICMPEQ} on. */
  private static final List<Integer> JUMPS_IF =
      List.of(EQUAL, BELOW | ABOVE, BELOW, EQUAL | ABOVE, ABOVE, BELOW | EQUAL);

  /** A value may go round in a loop, through its variables. */
  private static final int MOST_STEPS = 16;

  /** A comparison, and the sides of its other operand on which the number makes it hold. */
  private record Test(AbstractInsnNode at, JumpInsnNode jump, boolean isLeft, int holds) {}

  private record Site(MethodInsnNode call, String hook, List<Test> tests) {}

  private final Flow flow;
  private final Uses uses;

  private NumberWeaver(MethodNode method) {
    flow = new Flow(method);
    uses = new Uses(flow);
  }

  /** Precedes the passes that replace calls and fields. */
  static void weave(MethodNode method) {
    List<Site> sites = new ArrayList<>();
    NumberWeaver finder = null;
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && (isGet(call) || isSize(call) || isView(call))) {
        finder = finder == null ? new NumberWeaver(method) : finder;
        Site site = isGet(call) ? finder.ofGet(call) : finder.ofQuestion(call);
        if (site != null) {
          sites.add(site);
        }
      }
    }
    sites.forEach(site -> weave(method, site));
  }

  private static boolean isGet(MethodInsnNode call) {
    return isOnObject(call) && ATOMICS.contains(call.owner) && call.name.equals("get");
  }

  private static boolean isSize(MethodInsnNode call) {
    return isOnJdkObject(call) && call.name.equals("size") && call.desc.equals("()I");
  }

  private static boolean isView(MethodInsnNode call) {
    return isOnJdkObject(call) && VIEWS.contains(call.name) && call.desc.startsWith("()L");
  }

  private static boolean isOnJdkObject(MethodInsnNode call) {
    return isOnObject(call) && call.owner.startsWith("java/util/");
  }

  private static boolean isOnObject(MethodInsnNode call) {
    return call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE;
  }

  private @Nullable Site ofQuestion(MethodInsnNode call) {
    List<Test> tests = new ArrayList<>();
    for (Use use : uses.of(call)) {
      Test test = testAt(use);
      if (test != null && test.isLeft) { // On the right it mostly bounds a loop, which is a walk.
        tests.add(test);
      } else if (!(isSize(call) ? isLogged(use, MOST_STEPS) : isRemovedFrom(use))) {
        return null;
      }
    }
    return new Site(call, "beforeSize", tests);
  }

  private static boolean isRemovedFrom(Use use) {
    return use.by() instanceof MethodInsnNode call
        && isOnJdkObject(call)
        && REMOVALS.contains(call.name)
        && use.above() == Type.getArgumentTypes(call.desc).length;
  }

  private boolean isLogged(Use use, int stepsLeft) {
    if (!use.isKnown() || stepsLeft == 0) {
      return false;
    } else if (use.by() instanceof MethodInsnNode call
        && call.desc.endsWith(")V")
        && (call.owner.equals("java/io/PrintStream")
            || Loggers.isLogger(call.owner.replace('/', '.')))) {
      return true;
    }
    return passesOn(use.by())
        && uses.of(use.by()).stream().allMatch(next -> isLogged(next, stepsLeft - 1));
  }

  /** After the store into a new array of arguments, that array is on top of the stack. */
  private static boolean passesOn(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return WRAPPERS.contains(call.owner) && !call.desc.endsWith(")V");
    } else if (step instanceof InvokeDynamicInsnNode call) {
      return call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory");
    }
    return (opcode >= IADD && opcode <= DREM)
        || (opcode >= I2L && opcode <= I2S)
        || opcode == AASTORE
        || (opcode == DUP && step.getPrevious().getOpcode() == AASTORE);
  }

  private static @Nullable Test testAt(Use use) {
    int opcode = use.by().getOpcode();
    AbstractInsnNode jump = opcode == LCMP ? use.by().getNext() : use.by();
    int code = jump.getOpcode();
    if (!use.isKnown() || code < IFEQ || code > IF_ICMPLE) {
      return null;
    }
    boolean isLeft = use.above() == 1 || (opcode >= IFEQ && opcode <= IFLE);
    int holds = JUMPS_IF.get((code - IFEQ) % JUMPS_IF.size());
    int mirrored =
        (holds & EQUAL) | ((holds & BELOW) != 0 ? ABOVE : 0) | ((holds & ABOVE) != 0 ? BELOW : 0);
    return new Test(use.by(), (JumpInsnNode) jump, isLeft, isLeft ? holds : mirrored);
  }

  private @Nullable Site ofGet(MethodInsnNode call) {
    List<Test> tests = new ArrayList<>();
    for (Use use : uses.of(call)) {
      Test test = testAt(use);
      if (test != null) {
        BitSet ifHolds = reachedFrom(flow.indexOf(test.jump.label), test);
        BitSet ifNot = reachedFrom(flow.indexOf(test.jump) + 1, test);
        if (alonePassesAddition(ifHolds, ifNot)) {
          tests.add(test);
        }
        if (alonePassesAddition(ifNot, ifHolds)) {
          tests.add(new Test(test.at, test.jump, test.isLeft, ~test.holds));
        }
      }
    }
    return tests.isEmpty() ? null : new Site(call, "beforeGet", tests);
  }

  private BitSet reachedFrom(int index, Test test) {
    return flow.reachedFrom(index, step -> step == test.jump || isAddition(step));
  }

  private static boolean isAddition(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && ATOMICS.contains(call.owner)
        && ADDITIONS.contains(call.name);
  }

  /** An addition whose result is compared is the program's own double check. */
  private boolean alonePassesAddition(BitSet branch, BitSet other) {
    return branch.stream()
        .anyMatch(
            index ->
                !other.get(index)
                    && isAddition(flow.code[index])
                    && uses.of(flow.code[index]).stream()
                        .noneMatch(use -> isComparison(use.by().getOpcode())));
  }

  private static boolean isComparison(int opcode) {
    return opcode >= LCMP && opcode <= IF_ICMPLE;
  }

  private static void weave(MethodNode method, Site site) {
    Temporary token = Temporary.everywhereIn(method);
    Code.withReceiver(
        method,
        site.call,
        Code.listOf(
            Code.hook(UsedNumbers.class, site.hook, Code.OBJECT, Code.OBJECT), token.store()));
    InsnList after = topAsLong(Type.getReturnType(site.call.desc));
    after.add(token.load());
    after.add(
        Code.hook(UsedNumbers.class, "answered", Type.VOID_TYPE, Type.LONG_TYPE, Code.OBJECT));
    method.instructions.insert(site.call, after);
    for (Test test : site.tests) {
      int opcode = test.at.getOpcode();
      Type type =
          opcode == LCMP ? Type.LONG_TYPE : opcode >= IF_ICMPEQ ? Type.INT_TYPE : Type.VOID_TYPE;
      InsnList before = topAsLong(type);
      before.add(new LdcInsnNode(test.holds));
      before.add(token.load());
      before.add(
          Code.hook(
              UsedNumbers.class,
              "compared",
              Type.VOID_TYPE,
              Type.LONG_TYPE,
              Type.INT_TYPE,
              Code.OBJECT));
      if (!test.isLeft) { // The bound lies beneath the number.
        Temporary number = Temporary.in(method, type);
        before.insert(number.store());
        before.add(number.load());
      }
      method.instructions.insertBefore(test.at, before);
    }
  }

  /** Pushes a copy of the number on top of the stack, or 0 if the type is no number's. */
  private static InsnList topAsLong(Type type) {
    return switch (type.getSort()) {
      case Type.INT -> Code.listOf(new InsnNode(DUP), new InsnNode(I2L));
      case Type.LONG -> Code.listOf(new InsnNode(DUP2));
      default -> Code.listOf(new InsnNode(LCONST_0));
    };
  }
}
