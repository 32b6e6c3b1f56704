package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Reads what a synchronized statement may touch <i>after</i> it has taken another lock or read a
 * clock. It follows the program's own calls and lambdas, and an interface to the services that
 * implement it. For one thread. Not for programs.
 */
public final class BlockCode {
  /** The place of a synchronized method, among its own blocks. */
  public static final int WHOLE_METHOD = -1;

  /** The place of a method's first call that takes an explicit lock. Later ones count down. */
  private static final int FIRST_LOCKING = -2;

  private static final Pattern LOCKING =
      Pattern.compile(
          "java/util/concurrent/locks/(Reentrant)?Lock\\.(lock|lockInterruptibly|tryLock)");

  private static final int DEEPEST_CALL = 40;

  /** The types whose contents may change, though the field that has one is final. */
  private static final Pattern CONTAINER =
      Pattern.compile("\\[.*|Ljava/util/(concurrent/.*|.*(Collection|List|Set|Map|Queue|Deque));");

  private static final Pattern HANDING_OVER =
      Pattern.compile(
          "java/lang/Thread\\.start"
              + "|(java/util/.*|.*Executor)\\.(execute|submit.*|invokeA(ll|ny)|parallel.*|.*Async)");

  private static final Pattern CALLS_BACK_OR_WAITS =
      Pattern.compile(
          "(java/util/function/|kotlin/jvm/functions/|java/lang/(Runnable|reflect/|invoke/Method)"
              + "|java/util/concurrent/(Callable|locks/Condition)).*|.*\\.(wait|notify|notifyAll)");

  /** The libraries that take a connection from a pool, and then run a statement. */
  private static final Pattern DATABASES =
      Pattern.compile(
          "org/springframework/(jdbc/core|data/jpa/repository)/.*|jakarta/persistence/EntityManager");

  /** The program's classes whose changeable data it touches then, by their internal names. */
  public final Set<String> classes = new HashSet<>();

  /** The fields that it reads a container from, as the class's internal name, a dot and a name. */
  public final Set<String> containerFields = new HashSet<>();

  /** Those of them that are static. */
  public final Set<String> staticFields = new HashSet<>();

  private final Class<?> neighbour;
  private final Collection<Class<?>> services;
  private final Map<String, List<ClassNode>> lineages = new HashMap<>();
  private final Map<Entry, Boolean> walked = new HashMap<>();
  private final boolean seeksWrites;
  private boolean reachesOut;
  private int depth;

  private record Entry(MethodNode method, boolean isAfter) {}

  private BlockCode(Class<?> neighbour, Collection<Class<?>> services, boolean seeksWrites) {
    this.seeksWrites = seeksWrites;
    this.neighbour = neighbour;
    this.services = services;
  }

  /** Names a statement. Its place counts the method's {@code monitorenter} instructions. */
  public static String nameOf(String owner, MethodNode method, int place) {
    return String.join(";;", owner, method.name, String.valueOf(place), method.desc);
  }

  /** Names what follows a call that {@link #takesExplicitLock}. Its place counts those calls. */
  public static String nameOfLocking(String owner, MethodNode method, int place) {
    return nameOf(owner, method, FIRST_LOCKING - place);
  }

  public static boolean takesExplicitLock(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.owner.startsWith("java/util/concurrent/locks/")
        && LOCKING.matcher(call.owner + "." + call.name).matches();
  }

  /**
   * With {@code seeksWrites} it reads what the whole statement may <i>change</i>. A callback, or a
   * container that it is given, then counts as reaching out.
   */
  public static BlockCode of(String statement, Collection<Class<?>> services, boolean seeksWrites) {
    String[] parts = statement.split(";;", 4);
    BlockCode code =
        new BlockCode(
            Installation.get().loadNamed(parts[0].replace('/', '.')), services, seeksWrites);
    Call call = new Call(parts[0], parts[1], parts[3], false);
    code.lineageOf(parts[0]).stream()
        .limit(1)
        .flatMap(type -> type.methods.stream())
        .filter(call::fits)
        .forEach(method -> code.walkStatement(method, Integer.parseInt(parts[2])));
    return code;
  }

  /** Takes a type's descriptor. */
  public static boolean isContainer(String descriptor) {
    return CONTAINER.matcher(descriptor).matches();
  }

  /** Tells whether it then calls the heap, a database or the file system, or hands a task over. */
  public boolean reachesOut() {
    return reachesOut;
  }

  private void walkStatement(MethodNode method, int place) {
    InsnList code = method.instructions;
    boolean isExplicit = place <= FIRST_LOCKING;
    List<AbstractInsnNode> entries =
        OwnCode.stepsOf(method)
            .filter(step -> isExplicit ? takesExplicitLock(step) : step.getOpcode() == MONITORENTER)
            .toList();
    int index = isExplicit ? FIRST_LOCKING - place : place;
    AbstractInsnNode entry = index < 0 || index >= entries.size() ? null : entries.get(index);
    int from = entry == null ? 0 : code.indexOf(entry) + 1;
    // A compiler puts the handler that unlocks straight after the block.
    int start =
        method.tryCatchBlocks.stream()
            .filter(range -> from > 0 && range.type == null && code.indexOf(range.start) >= from)
            .mapToInt(range -> code.indexOf(range.start))
            .min()
            .orElse(-1);
    int to =
        method.tryCatchBlocks.stream()
            .filter(range -> range.type == null && code.indexOf(range.start) == start)
            .mapToInt(range -> code.indexOf(range.handler))
            .filter(handler -> handler > from)
            .max()
            .orElse(code.size());
    // A try's answer shows when the lock was taken, as a clock does.
    boolean isTry = entry instanceof MethodInsnNode call && call.name.equals("tryLock");
    for (int at = 0; at < from; at++) { // A variable may bring a container into the block.
      if (code.get(at) instanceof FieldInsnNode access) {
        note(access, false);
      }
    }
    reachesOut |=
        seeksWrites
            && Stream.of(Type.getArgumentTypes(method.desc))
                .anyMatch(type -> isContainer(type.getDescriptor()));
    if (!walk(code, from, to, isTry || seeksWrites)) {
      classes.clear(); // What is left is the guess of a container, with no lock or clock before it.
      containerFields.clear();
      staticFields.clear();
    }
  }

  /** Returns whether a lock or a clock may have come by the end. */
  private boolean walk(InsnList code, int from, int to, boolean beginsAfter) {
    boolean isAfter = beginsAfter;
    int firstAfter = from;
    for (int at = from; at < to; at++) {
      AbstractInsnNode step = code.get(at);
      boolean wasAfter = isAfter;
      if (step instanceof FieldInsnNode access) {
        note(access, isAfter && (!seeksWrites || access.getOpcode() == PUTFIELD));
      } else if (step instanceof JumpInsnNode jump && isAfter) {
        int target = Math.max(from, code.indexOf(jump.label));
        if (target < firstAfter) { // The loop's next round.
          walk(code, target, firstAfter, true);
          firstAfter = target;
        }
      }
      isAfter |= step.getOpcode() == MONITORENTER;
      for (Call call : Call.in(step).toList()) {
        isAfter = follow(call, isAfter);
      }
      firstAfter = isAfter && !wasAfter ? at + 1 : firstAfter;
    }
    return isAfter;
  }

  private void note(FieldInsnNode access, boolean isAfter) {
    for (ClassNode type : lineageOf(access.owner)) {
      for (FieldNode field : type.fields) {
        if (field.name.equals(access.name)) {
          note(type, field, access.owner, isAfter);
          return;
        }
      }
    }
  }

  private void note(ClassNode declarer, FieldNode field, String owner, boolean isAfter) {
    boolean isStatic = (field.access & ACC_STATIC) != 0;
    boolean isContainer = isContainer(field.desc);
    if (isContainer) {
      (isStatic ? staticFields : containerFields).add(declarer.name + "." + field.name);
    }
    if (!isStatic && (isContainer || (isAfter && (field.access & ACC_FINAL) == 0))) {
      classes.add(owner);
    }
  }

  private boolean follow(Call call, boolean isAfter) {
    reachesOut |= DATABASES.matcher(call.owner()).matches();
    for (ClassNode type : lineageOf(call.owner())) {
      reachesOut |= type.interfaces.stream().anyMatch(DATABASES.asMatchPredicate());
      for (MethodNode method : type.methods) {
        if (call.fits(method)) {
          return (method.access & ACC_ABSTRACT) == 0
              ? enter(method, isAfter)
              : followToServices(call, isAfter);
        }
      }
    }
    String owner = call.owner();
    boolean usesSharedData =
        OutsideCalls.usesDatabase(owner, call.name())
            || OutsideCalls.usesFile(owner, call.name(), call.descriptor())
            || (OutsideCalls.isHeaps(owner) && call.isVirtual() && !owner.endsWith("Exception"))
            || HANDING_OVER.matcher(owner + "." + call.name()).matches();
    reachesOut |= isAfter && usesSharedData;
    reachesOut |= seeksWrites && CALLS_BACK_OR_WAITS.matcher(owner + "." + call.name()).matches();
    return isAfter || OutsideCalls.mayLockOrReadClock(owner, call.name(), call.descriptor());
  }

  private boolean followToServices(Call call, boolean isAfter) {
    reachesOut |= seeksWrites;
    if (isAfter) {
      classes.add(call.owner()); // The receiver may be a shared object.
    }
    boolean endsAfter = isAfter;
    for (Class<?> service : services) {
      String name = Type.getInternalName(service);
      if (!name.equals(call.owner()) && isSubtype(service, call.owner()) && depth < DEEPEST_CALL) {
        depth++;
        endsAfter |= follow(new Call(name, call.name(), call.descriptor(), false), isAfter);
        depth--;
      }
    }
    return endsAfter;
  }

  private static boolean isSubtype(Class<?> type, String supertype) {
    Class<?> parent = type.getSuperclass();
    return Type.getInternalName(type).equals(supertype)
        || (parent != null && isSubtype(parent, supertype))
        || List.of(type.getInterfaces()).stream().anyMatch(each -> isSubtype(each, supertype));
  }

  private boolean enter(MethodNode method, boolean isAfter) {
    Entry entry = new Entry(method, isAfter || (method.access & ACC_SYNCHRONIZED) != 0);
    Boolean known = walked.putIfAbsent(entry, entry.isAfter);
    if (known != null || depth >= DEEPEST_CALL) {
      return known != null ? known : entry.isAfter;
    }
    depth++;
    boolean endsAfter = walk(method.instructions, 0, method.instructions.size(), entry.isAfter);
    depth--;
    walked.put(entry, endsAfter);
    return endsAfter;
  }

  /** Returns a class and its supertypes, as far as they are the program's. */
  private List<ClassNode> lineageOf(String name) {
    Packages packages = Installation.get().packages();
    return !packages.contain(name)
        ? List.of()
        : lineages.computeIfAbsent(
            name,
            any ->
                OwnCode.withSupertypes(neighbour, name)
                    .filter(type -> packages.contain(type.name))
                    .toList());
  }
}
