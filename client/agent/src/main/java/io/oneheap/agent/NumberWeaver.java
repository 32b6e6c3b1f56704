package io.oneheap.agent;

import static io.oneheap.runtime.sharing.UsedNumbers.ABOVE;
import static io.oneheap.runtime.sharing.UsedNumbers.BELOW;
import static io.oneheap.runtime.sharing.UsedNumbers.EQUAL;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.DREM;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPLE;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.ISUB;
import static org.objectweb.asm.Opcodes.LADD;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LSUB;
import static org.objectweb.asm.Opcodes.NOP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.agent.classfile.Uses;
import io.oneheap.agent.classfile.Uses.Use;
import io.oneheap.runtime.sharing.UsedNumbers;
import io.oneheap.runtime.types.Loggers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
  private static final Set<String> GETS = Set.of("get", "intValue", "longValue");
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

  private static final int MOST_SUMS = 3;

  /** A use of the number, or of a sum that rises ({@code sign} is 1) or falls (-1) with it. */
  private record Term(Use use, int sign) {}

  /**
   * A comparison, and the sides of its right operand on which the left one makes it jump.
   *
   * @param sign 1 if the left operand gains on the right as the number rises, and otherwise -1
   */
  private record Test(AbstractInsnNode at, JumpInsnNode jump, boolean isLeft, int sign, int holds) {
    Test negated() {
      return new Test(at, jump, isLeft, sign, ~holds);
    }
  }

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
    return isOnObject(call) && ATOMICS.contains(call.owner) && GETS.contains(call.name);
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
    for (Term term : termsOf(call, 1, isSize(call) ? MOST_SUMS : 0)) {
      Test test = testAt(term);
      // On the right it mostly bounds a loop, which is a walk.
      if (test != null && (test.isLeft || !isInLoop(test))) {
        tests.add(test);
      } else if (!(isSize(call) ? isLogged(term.use, MOST_STEPS) : isRemovedFrom(term.use))) {
        return null;
      }
    }
    return new Site(call, "beforeSize", tests);
  }

  private boolean isInLoop(Test test) {
    return branchesOf(test.jump).stream()
        .anyMatch(first -> flow.reachedFrom(first, step -> false).get(flow.indexOf(test.jump)));
  }

  /** Follows a number through additions and subtractions, and through {@code (n = number)}. */
  private List<Term> termsOf(AbstractInsnNode source, int sign, int sumsLeft) {
    List<Term> terms = new ArrayList<>();
    for (Use use : uses.of(source)) {
      int opcode = use.isKnown() && sumsLeft > 0 ? use.by().getOpcode() : NOP;
      if (opcode == IADD || opcode == LADD || opcode == ISUB || opcode == LSUB) {
        boolean isSubtracted = opcode >= ISUB && use.above() == 0;
        terms.addAll(termsOf(use.by(), isSubtracted ? -sign : sign, sumsLeft - 1));
      } else if (opcode == DUP && use.by().getNext().getOpcode() == ISTORE) {
        terms.addAll(termsOf(use.by(), sign, sumsLeft - 1));
        terms.addAll(termsOf(use.by().getNext(), sign, sumsLeft - 1));
      } else {
        terms.add(new Term(use, sign));
      }
    }
    return terms;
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

  private static @Nullable Test testAt(Term term) {
    Use use = term.use;
    int opcode = use.by().getOpcode();
    AbstractInsnNode jump = opcode == LCMP ? use.by().getNext() : use.by();
    int code = jump.getOpcode();
    if (!use.isKnown() || code < IFEQ || code > IF_ICMPLE) {
      return null;
    }
    boolean isLeft = use.above() == 1 || (opcode >= IFEQ && opcode <= IFLE);
    int holds = JUMPS_IF.get((code - IFEQ) % JUMPS_IF.size());
    return new Test(use.by(), (JumpInsnNode) jump, isLeft, isLeft ? term.sign : -term.sign, holds);
  }

  private @Nullable Site ofGet(MethodInsnNode call) {
    List<Test> tests = new ArrayList<>();
    for (Term term : termsOf(call, 1, MOST_SUMS)) {
      Test test = testAt(term);
      if (test != null) {
        addIfDeciding(test, test.jump, tests);
        addDecisionsOnOutcome(test, tests);
      }
    }
    return tests.isEmpty() ? null : new Site(call, "beforeGet", tests);
  }

  /** Adds the outcomes of a test that lead to an addition, given a jump that is taken as it is. */
  private void addIfDeciding(Test test, JumpInsnNode jump, List<Test> tests) {
    List<Integer> branches = branchesOf(jump);
    if (leadsToAddition(jump, branches.get(0), branches.get(1))) {
      tests.add(test);
    }
    if (leadsToAddition(jump, branches.get(1), branches.get(0))) {
      tests.add(test.negated());
    }
  }

  /** Follows an outcome that becomes a {@code boolean}: each branch pushes a constant. */
  private void addDecisionsOnOutcome(Test test, List<Test> tests) {
    List<Integer> branches = branchesOf(test.jump);
    AbstractInsnNode ifJumped = flow.code[branches.get(0)];
    AbstractInsnNode ifNot = flow.code[branches.get(1)];
    if (Set.of(ICONST_0, ICONST_1)
            .equals(new HashSet<>(List.of(ifJumped.getOpcode(), ifNot.getOpcode())))
        && ifNot.getNext() instanceof JumpInsnNode skip
        && skip.getOpcode() == GOTO
        && firstFrom(skip.label) == firstFrom(ifJumped.getNext())) {
      for (Use use : uses.of(ifJumped)) {
        int opcode = use.by().getOpcode();
        if (use.isKnown() && (opcode == IFEQ || opcode == IFNE)) {
          boolean isAlike = (opcode == IFNE) == (ifJumped.getOpcode() == ICONST_1);
          addIfDeciding(isAlike ? test : test.negated(), (JumpInsnNode) use.by(), tests);
        }
      }
    }
  }

  /** Returns where a conditional jump goes on if it is taken, and then where if it is not. */
  private List<Integer> branchesOf(JumpInsnNode jump) {
    return List.of(firstFrom(jump.label), firstFrom(jump.getNext()));
  }

  private int firstFrom(AbstractInsnNode start) {
    int index = flow.indexOf(start);
    while (flow.code[index].getOpcode() < 0) {
      index++;
    }
    return index;
  }

  /**
   * Returns whether a branch reaches an addition that the other does not. The other may still join
   * the branch at its start, as the rest of {@code a || b} does, if it may also stay away.
   */
  private boolean leadsToAddition(JumpInsnNode jump, int branch, int other) {
    Predicate<AbstractInsnNode> isLast = step -> step == jump || isAddition(step);
    Predicate<AbstractInsnNode> isLastOfOther =
        mayEndBefore(other, step -> step == flow.code[branch] || isLast.test(step))
            ? isLast.or(step -> step == flow.code[branch])
            : isLast;
    return alonePassesAddition(
        flow.reachedFrom(branch, isLast), flow.reachedFrom(other, isLastOfOther));
  }

  /** Returns whether a return or a {@code throw} can come before any such step, with no failure. */
  private boolean mayEndBefore(int first, Predicate<AbstractInsnNode> isLast) {
    BitSet seen = new BitSet();
    for (Deque<Integer> due = new ArrayDeque<>(List.of(first)); !due.isEmpty(); ) {
      int index = due.pop();
      if (!seen.get(index) && !isLast.test(flow.code[index])) {
        if (flow.successorsOf(index).isEmpty()) {
          return true;
        }
        due.addAll(flow.successorsOf(index));
      }
      seen.set(index);
    }
    return false;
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
      Temporary right = type.equals(Type.VOID_TYPE) ? null : Temporary.in(method, type);
      InsnList before = topAsLong(right == null ? Type.INT_TYPE : type);
      if (right == null) {
        before.add(new InsnNode(LCONST_0));
      } else {
        before.insert(right.store());
        before.add(right.load());
        before.add(new InsnNode(opcode == LCMP ? NOP : I2L));
      }
      before.add(new LdcInsnNode(test.holds));
      before.add(new LdcInsnNode(test.sign));
      before.add(token.load());
      before.add(
          Code.hook(
              UsedNumbers.class,
              "compared",
              Type.VOID_TYPE,
              Type.LONG_TYPE,
              Type.LONG_TYPE,
              Type.INT_TYPE,
              Type.INT_TYPE,
              Code.OBJECT));
      if (right != null) {
        before.add(right.load());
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
