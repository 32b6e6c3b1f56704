package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Reads what a synchronized statement may touch <i>after</i> it has taken another lock or read a
 * clock. It follows the program's own calls and lambdas, and an interface to the services that
 * implement it. For one thread. Not for programs.
 */
public final class BlockCode {
  /** The place of a synchronized method, among its own blocks. */
  public static final int WHOLE_METHOD = -1;

  private static final int DEEPEST_CALL = 40;

  /** The types whose contents may change, though the field that has one is final. */
  private static final Pattern CONTAINER =
      Pattern.compile("\\[.*|Ljava/util/(concurrent/.*|.*(Collection|List|Set|Map|Queue|Deque));");

  private static final Pattern HANDING_OVER =
      Pattern.compile(
          "java/lang/Thread\\.start"
              + "|(java/util/.*|.*Executor)\\.(execute|submit.*|invokeA(ll|ny)|parallel.*|.*Async)");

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
  private boolean reachesOut;
  private int depth;

  private record Entry(MethodNode method, boolean isAfter) {}

  private BlockCode(Class<?> neighbour, Collection<Class<?>> services) {
    this.neighbour = neighbour;
    this.services = services;
  }

  /** Names a statement. Its place counts the method's {@code monitorenter} instructions. */
  public static String nameOf(String owner, MethodNode method, int place) {
    return String.join(";;", owner, method.name, String.valueOf(place), method.desc);
  }

  public static BlockCode of(String statement, Collection<Class<?>> services) {
    String[] parts = statement.split(";;", 4);
    BlockCode code =
        new BlockCode(Installation.get().loadNamed(parts[0].replace('/', '.')), services);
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
    List<AbstractInsnNode> entries =
        OwnCode.stepsOf(method).filter(step -> step.getOpcode() == MONITORENTER).toList();
    int from = place < 0 || place >= entries.size() ? 0 : code.indexOf(entries.get(place)) + 1;
    // A compiler puts the handler that unlocks straight after the block.
    int to =
        method.tryCatchBlocks.stream()
            .filter(range -> from > 0 && range.type == null && code.indexOf(range.start) == from)
            .mapToInt(range -> code.indexOf(range.handler))
            .filter(handler -> handler > from)
            .max()
            .orElse(code.size());
    for (int at = 0; at < from; at++) { // A variable may bring a container into the block.
      if (code.get(at) instanceof FieldInsnNode access) {
        note(access, false);
      }
    }
    if (!walk(code, from, to, false)) {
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
        note(access, isAfter);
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
    return isAfter || OutsideCalls.mayLockOrReadClock(owner, call.name(), call.descriptor());
  }

  private boolean followToServices(Call call, boolean isAfter) {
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
