package io.oneheap.agent.application;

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
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link UsedNumbers} of a collection's size or an atomic's number that a method only logs or
 * compares. That only spares needless refusals: any use that it cannot follow is checked in full.
 */
final class NumberWeaver {
  private static final Set<String> GETS =
      Set.of(
          "java/util/concurrent/atomic/AtomicInteger.get",
          "java/util/concurrent/atomic/AtomicLong.get",
          "java/util/concurrent/atomic/LongAdder.sum");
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
  private record Test(AbstractInsnNode at, boolean isLeft, int holds) {}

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
        Site site = finder.siteOf(call);
        if (site != null) {
          sites.add(site);
        }
      }
    }
    sites.forEach(site -> weave(method, site));
  }

  private static boolean isGet(MethodInsnNode call) {
    return isOnObject(call) && GETS.contains(call.owner + "." + call.name);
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

  private @Nullable Site siteOf(MethodInsnNode call) {
    List<Test> tests = new ArrayList<>();
    for (Use use : uses.of(call)) {
      Test test = testAt(use);
      // A size on the right mostly bounds a loop, which is a walk.
      if (test != null && (test.isLeft || isGet(call))) {
        tests.add(test);
      } else if (!(isView(call) ? isRemovedFrom(use) : isLogged(use, MOST_STEPS))) {
        return null;
      }
    }
    return new Site(call, isGet(call) ? "beforeGet" : "beforeSize", tests);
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
    return new Test(use.by(), isLeft, isLeft ? holds : mirrored);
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
