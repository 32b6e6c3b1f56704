package io.oneheap.agent.shipping;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.QuietCode;
import io.oneheap.runtime.shipping.OutletType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link Additions} of each addition in one class whose result is unused, and of all that
 * must come after such an addition is saved.
 */
public final class AdditionWeaver {
  private static final String UTIL = "java/util/";
  private static final String CONCURRENT = UTIL + "concurrent/";
  private static final String HOOKS = Type.getInternalName(Additions.class);
  private static final String PRINT_STREAM = "Ljava/io/PrintStream;";
  private static final String TIME_UNIT = Type.getInternalName(TimeUnit.class);

  private static final String ATOMIC = "concurrent/atomic/";
  private static final String ANY_SORT = "(|Sorted|Navigable|concurrent/Concurrent\\w*)";
  private static final String OF_ONE_OBJECT = "\\(L[^;]+;\\).*";

  /** The calls in {@code java.util} that may wait, with their descriptors. */
  private static final Pattern ADDITIONS =
      Pattern.compile(
          String.join(
              "|",
              ATOMIC + "LongAdder\\.(add|increment|decrement)\\(.*",
              ATOMIC + "Atomic(Integer|Long)\\.getAnd(Add|Increment|Decrement)\\(.*",
              ATOMIC + "Atomic(Integer|Long)\\.(add|increment|decrement)AndGet\\(.*",
              ATOMIC + "Atomic(Integer|Long|Boolean|Reference)\\.(set\\w*|lazySet|getAndSet)\\(.*",
              "(Collection|Queue|Deque|concurrent/\\w+(Queue|Deque))"
                  + "\\.(push|(add|offer|put)(First|Last)?)"
                  + OF_ONE_OBJECT,
              "(List|concurrent/CopyOnWriteArrayList)\\.add" + OF_ONE_OBJECT,
              ANY_SORT + "Set\\.(add|remove)" + OF_ONE_OBJECT,
              ANY_SORT + "Map\\.remove" + OF_ONE_OBJECT,
              ANY_SORT + "Map\\.(put|putIfAbsent|putAll|merge)\\(.*",
              "(Collection|List|Queue|Deque|%sSet|concurrent/\\w+)\\.addAll".formatted(ANY_SORT)
                  + OF_ONE_OBJECT));

  /**
   * Beyond the {@link AllowList}, the calls that neither signal another thread nor wait for one.
   */
  private static final Pattern QUIET =
      Pattern.compile(
          "java/(time|text|util/regex)/.*|kotlin/(collections|ranges|text)/.*"
              + "|java/util/(Date|Random|concurrent/ThreadLocalRandom)\\..*"
              + "|java/lang/(Math\\.random|System\\.nanoTime|Thread\\.(currentThread|getName)"
              + "|ThreadLocal\\..*|Runtime\\.(getRuntime|halt))");

  private static final Pattern ENDS_WITH_CALLEE =
      Pattern.compile(".*Ljava/(lang/Runnable|util/(Collection|Map|function/\\w+));\\).*");

  private final String className;
  private final Checks checks;
  private final Hierarchy hierarchy;
  private final Set<AbstractInsnNode> unused = new HashSet<>();

  /** Reads the class before any pass has put code between a call and the use of its result. */
  public AdditionWeaver(ClassNode node, Hierarchy hierarchy) {
    this.className = node.name.replace('/', '.');
    this.checks = new Checks(node.name, hierarchy);
    this.hierarchy = hierarchy;
    for (MethodNode method : node.methods) {
      if ((method.access & ACC_SYNCHRONIZED) != 0) {
        QuietCode.Methods.synchronizes(className, method.name);
      }
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction.getOpcode() == MONITORENTER) {
          QuietCode.Methods.synchronizes(className, method.name);
        } else if (unlocks(instruction)) {
          QuietCode.Methods.unlocks(className, method.name);
        } else if (instruction instanceof MethodInsnNode call
            && isUnusedAddition(call)
            && (!call.name.equals("merge") || PlainMerges.include(node, call))) {
          unused.add(call);
        }
      }
    }
  }

  private static boolean isUnusedAddition(MethodInsnNode call) {
    int next = call.getNext().getOpcode();
    return (next == POP || next == POP2 || next == RETURN || call.desc.endsWith(")V"))
        && call.getOpcode() != INVOKESPECIAL
        && call.owner.startsWith(UTIL)
        && ADDITIONS
            .matcher(call.owner.substring(UTIL.length()) + "." + call.name + call.desc)
            .matches();
  }

  private static boolean unlocks(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.startsWith(CONCURRENT)
        && (call.name.startsWith("unlock") || call.name.equals("release"));
  }

  /** Comes before the passes that replace calls and fields. Returns whether it added a hook. */
  public boolean weave(MethodNode method) {
    AbstractInsnNode[] all = method.instructions.toArray();
    boolean unlocks = Arrays.stream(all).anyMatch(AdditionWeaver::unlocks);
    int classLock = ACC_STATIC | ACC_SYNCHRONIZED;
    boolean locksClass = (method.access & classLock) == classLock;
    for (AbstractInsnNode instruction : all) {
      boolean mustSave;
      if (instruction instanceof MethodInsnNode call) {
        mustSave = !call.owner.startsWith("io/oneheap/runtime/") && !weaveIfQuiet(method, call);
      } else if (instruction instanceof FieldInsnNode access) {
        Outline declarer = hierarchy.declarerIfVolatile(access);
        mustSave = declarer != null && !weaveIfSharedWrite(method, access, declarer);
      } else {
        mustSave =
            locksClass && instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN;
      }
      if (mustSave) {
        boolean mayThrow =
            !method.name.equals("<clinit>") && (!unlocks || isBeforeFinally(method, instruction));
        boolean prints =
            instruction instanceof MethodInsnNode call && weaveIfPrint(method, call, mayThrow);
        if (!prints) {
          method.instructions.insertBefore(
              instruction, hook(mayThrow ? "save" : "saveBeforeUnlock"));
        }
        if (instruction instanceof MethodInsnNode call
            && (prints || !WorkWeaver.weave(method, call, declarerOf(call)))) {
          ExposureWeaver.weaveCall(method, call);
        }
      }
    }
    if (!unlocks) {
      ExposureWeaver.weaveLocks(method);
    }
    return method.instructions.size() != all.length;
  }

  /** Announces a write to a volatile field that can be shared. Returns false for any other use. */
  private static boolean weaveIfSharedWrite(
      MethodNode method, FieldInsnNode access, Outline declarer) {
    if (access.getOpcode() != PUTFIELD
        || method.name.equals("<init>") // No hook may be given an object that is not yet made.
        || !declarer.isShared(requireNonNull(declarer.field(access.name, access.desc)))) {
      return false;
    }
    Temporary value = Temporary.in(method, Type.getType(access.desc));
    method.instructions.insertBefore(
        access,
        Code.listOf(value.store(), new InsnNode(DUP), hook("storing", Code.OBJECT), value.load()));
    return true;
  }

  /** Tells the hook which stream a call prints to. Returns false if it is no such call. */
  private static boolean weaveIfPrint(MethodNode method, MethodInsnNode call, boolean mayThrow) {
    MethodInsnNode hook = hook(mayThrow ? "printing" : "printingBeforeUnlock", Code.OBJECT);
    String signature = call.name + call.desc;
    if (OutletType.named(call.owner) == OutletType.STREAM
        && (outletOf(call) != null || call.name.startsWith("write"))) {
      Code.withReceiver(method, call, Code.listOf(hook));
    } else if (signature.equals("printStackTrace()V")) {
      var stream = new FieldInsnNode(GETSTATIC, "java/lang/System", "err", PRINT_STREAM);
      method.instructions.insertBefore(call, Code.listOf(stream, hook));
    } else if (signature.equals("printStackTrace(" + PRINT_STREAM + ")V")) {
      method.instructions.insertBefore(call, Code.listOf(new InsnNode(DUP), hook));
    } else {
      return false;
    }
    return true;
  }

  /**
   * Gives a method with several hooks on calls a variable, in which they remember a class that
   * needs none. It comes after the passes that add frames.
   */
  static void rememberQuietClass(MethodNode method) {
    List<MethodInsnNode> hooks = new ArrayList<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.owner.equals(HOOKS)
          && (call.name.equals("calling") || call.name.equals("adding"))) {
        hooks.add(call);
      }
    }
    if (hooks.size() > 1) {
      Temporary quiet = Temporary.everywhereIn(method);
      for (MethodInsnNode hook : hooks) {
        hook.name += "Again";
        hook.desc = Type.getMethodDescriptor(Code.OBJECT, Code.OBJECT, Code.OBJECT);
        method.instructions.insertBefore(hook, quiet.load());
        method.instructions.insert(hook, quiet.store());
      }
    }
  }

  /** For a method that is too large for the hooks, sees to it that nothing waits while it runs. */
  void weaveWithoutRoom(MethodNode method) {
    method.instructions.insert(hook("saveBeforeUnlock"));
    method.instructions.insert(WorkWeaver.unseen());
    ExposureWeaver.weaveLocks(method);
    QuietCode.Methods.lacksHooks(className, method.name);
  }

  /** Returns false if additions never wait past this call. Otherwise it adds any test for that. */
  private boolean weaveIfQuiet(MethodNode method, MethodInsnNode call) {
    String name = call.owner + "." + call.name;
    if (unused.contains(call) && call.name.endsWith("All")) {
      WorkWeaver.weaveIfLocal(method, call, declarerOf(call));
      weaveArguments(method, call);
      Code.withReceiver(method, call, Code.listOf(hook("addingMany", Code.OBJECT)));
      return true;
    } else if (unused.contains(call)) {
      Code.withReceiver(method, call, Code.listOf(hook("adding", Code.OBJECT)));
      return true;
    } else if (call.desc.equals("(J)V") && call.name.equals("sleep")) {
      return weaveIfSleep(method, call);
    }
    String declarer = declarerOf(call);
    WorkWeaver.weaveIfLocal(method, call, declarer);
    if (logsOrMeters(call)) {
      ExposureWeaver.weaveCall(method, call);
      return true;
    }
    Check check = checks.of(call);
    boolean isConcurrent = declarer.startsWith(CONCURRENT) && !declarer.equals(TIME_UNIT);
    if (check instanceof Check.Clock || name.equals("java/lang/System.nanoTime")) {
      method.instructions.insertBefore(call, hook("saveIfDue"));
    } else if (check instanceof Check.Trap || (isConcurrent && !call.name.equals("<init>"))) {
      return QUIET.matcher(name).matches();
    } else if (call.getOpcode() == INVOKEINTERFACE) {
      Code.withReceiver(method, call, Code.listOf(hook("calling", Code.OBJECT)));
    }
    if (declarer.startsWith("java/")) {
      weaveArguments(method, call);
    }
    return true;
  }

  /** Returns an empty name for the application's own method, which has hooks inside. */
  private String declarerOf(MethodInsnNode call) {
    return hierarchy.isNamed(call.owner) ? hierarchy.unwovenDeclarer(call).orElse("") : call.owner;
  }

  /** Whether a stream is a log is known only as the call is made. */
  private static boolean logsOrMeters(MethodInsnNode call) {
    OutletType outlet = outletOf(call);
    return outlet != null && outlet != OutletType.STREAM;
  }

  private static @Nullable OutletType outletOf(MethodInsnNode call) {
    OutletType outlet = OutletType.named(call.owner);
    return outlet != null && outlet.records(call.name) ? outlet : null;
  }

  /** The JDK has no hooks, and may call a library's function or fill a concurrent collection. */
  private static void weaveArguments(MethodNode method, MethodInsnNode call) {
    if (ENDS_WITH_CALLEE.matcher(call.desc).matches()) {
      method.instructions.insertBefore(
          call, Code.listOf(new InsnNode(DUP), hook("calling", Code.OBJECT)));
    } else if (call.desc.startsWith("(Ljava/util/Collection;[Ljava/lang/Object;)")) {
      method.instructions.insertBefore(
          call, Code.listOf(new InsnNode(DUP2), new InsnNode(POP), hook("calling", Code.OBJECT)));
    }
  }

  private static boolean weaveIfSleep(MethodNode method, MethodInsnNode call) {
    InsnList code = method.instructions;
    if (call.owner.equals("java/lang/Thread")) {
      code.insertBefore(call, Code.listOf(new InsnNode(DUP2), hook("sleeping", Type.LONG_TYPE)));
      return true;
    } else if (call.owner.equals(TIME_UNIT)) {
      Temporary time = Temporary.in(method, Type.LONG_TYPE);
      MethodInsnNode hook = hook("sleeping", Type.getObjectType(TIME_UNIT), Type.LONG_TYPE);
      code.insertBefore(
          call, Code.listOf(time.store(), new InsnNode(DUP), time.load(), hook, time.load()));
      return true;
    }
    return false;
  }

  /** Tells whether an exception at an instruction would still reach the method's unlock. */
  private static boolean isBeforeFinally(MethodNode method, AbstractInsnNode instruction) {
    InsnList code = method.instructions;
    int index = code.indexOf(instruction);
    return !unlocks(instruction)
        && !(instruction instanceof MethodInsnNode call && call.owner.contains("/locks/"))
        && method.tryCatchBlocks.stream()
            .filter(range -> range.type == null)
            .anyMatch(
                range -> code.indexOf(range.start) < index && index < code.indexOf(range.end));
  }

  private static MethodInsnNode hook(String name, Type... parameters) {
    return Code.hook(Additions.class, name, Type.VOID_TYPE, parameters);
  }
}
