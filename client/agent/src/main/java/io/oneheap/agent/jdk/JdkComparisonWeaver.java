package io.oneheap.agent.jdk;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.fields.Comparisons;
import io.oneheap.runtime.sharing.StandIns;
import io.oneheap.runtime.sharing.WatchedValues;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Has {@link Comparisons} decide for the JDK: for the classes of {@code java.base} whose job is to
 * compare by identity, and for the other modules of Java SE.
 */
public final class JdkComparisonWeaver {
  /** They keep objects by their identity hashes. */
  private static final List<String> TABLES =
      List.of("java/util/IdentityHashMap", "java/io/ObjectOutputStream$HandleTable");

  /** They compare first, and then replace a pair of their own. */
  private static final List<String> PAIRS =
      List.of(
          "java/util/concurrent/atomic/AtomicStampedReference",
          "java/util/concurrent/atomic/AtomicMarkableReference");

  /** Every other compare-and-set of a program's references goes through one of these. */
  private static final List<String> SWAPPERS =
      List.of(
          "java/lang/invoke/VarHandleReferences$FieldInstanceReadWrite",
          "java/lang/invoke/VarHandleReferences$FieldStaticReadWrite",
          "java/lang/invoke/VarHandleReferences$Array",
          "java/util/concurrent/atomic/AtomicReferenceFieldUpdater$AtomicReferenceFieldUpdaterImpl");

  private static final String UNSAFE = "jdk/internal/misc/Unsafe";
  private static final Pattern SWAP_OF_REFERENCE = Pattern.compile(".*ompareAnd.*Reference.*");

  private JdkComparisonWeaver() {}

  public static List<Class<?>> classes() throws ClassNotFoundException {
    List<Class<?>> classes = new ArrayList<>(List.of(Reference.class));
    for (List<String> names : List.of(TABLES, PAIRS, SWAPPERS)) {
      for (String name : names) {
        classes.add(Class.forName(name.replace('/', '.')));
      }
    }
    ModuleLayer.boot()
        .findModule("jdk.unsupported")
        .ifPresent(module -> classes.add(Class.forName(module, "sun.misc.Unsafe")));
    return classes;
  }

  /** Precedes {@link #weaveLibrary}. */
  public static void connectLibraries() throws ReflectiveOperationException {
    Bridge.IS_SAME.set((BiPredicate<@Nullable Object, @Nullable Object>) Comparisons::isSame);
  }

  /** Hooks each {@code ==} in a class of a module such as Swing's. Returns null if it has none. */
  public static byte @Nullable [] weaveLibrary(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    int sizeBefore = sizeOf(node);
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step.getOpcode() == IF_ACMPEQ || step.getOpcode() == IF_ACMPNE) {
          ask(Bridge.IS_SAME, method, (JumpInsnNode) step);
        }
      }
    }
    if (sizeOf(node) == sizeBefore) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  public static void connect() throws ReflectiveOperationException {
    Bridge.IS_SAME_KEY.set(
        (BiPredicate<@Nullable Object, @Nullable Object>) Comparisons::isSameKey);
    BiFunction<Reference<?>, Object, Object> referent = WatchedValues::referentFor;
    BiFunction<Reference<?>, Object, Object> sought = WatchedValues::soughtFor;
    ToIntFunction<@Nullable Object> hash = StandIns::identityHashOf;
    // Loading a class makes references and uses identity maps, so these are linked first.
    for (Object unshared :
        List.of("", BigInteger.ONE, BigDecimal.ONE, Instant.EPOCH, Duration.ZERO)) {
      Object same = referent.apply(new WeakReference<>(unshared), StandIns.monitorOf(unshared));
      if (hash.applyAsInt(same) != System.identityHashCode(unshared)) {
        throw new IllegalStateException("What has not been in the heap has no stand-in");
      }
    }
    Bridge.REFERENT.set(referent);
    Bridge.SOUGHT_REFERENT.set(sought);
    Bridge.IDENTITY_HASH.set(hash);
  }

  public static void weave(ClassNode node) {
    int sizeBefore = sizeOf(node);
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step instanceof JumpInsnNode jump
            && (jump.getOpcode() == IF_ACMPEQ || jump.getOpcode() == IF_ACMPNE)) {
          if (TABLES.contains(node.name)) {
            ask(Bridge.IS_SAME_KEY, method, jump);
          } else if (PAIRS.contains(node.name)) {
            ask(Bridge.IS_SAME, method, jump);
          }
        } else if (step instanceof MethodInsnNode call
            && call.owner.equals(UNSAFE)
            && SWAP_OF_REFERENCE.matcher(call.name).matches()) {
          retryWithCopy(method, call);
        } else if (step instanceof MethodInsnNode call && call.name.equals("identityHashCode")) {
          method.instructions.insertBefore(
              call, Code.listOf(Bridge.IDENTITY_HASH.load(), new InsnNode(SWAP)));
          method.instructions.set(call, Bridge.IDENTITY_HASH.call());
        } else if (step instanceof FieldInsnNode put
            && put.name.equals("referent")
            && method.name.equals("<init>")) {
          method.instructions.insertBefore(put, new InsnNode(POP));
          method.instructions.insertBefore(put, replaceValue(Bridge.REFERENT));
          method.instructions.insertBefore(put, new VarInsnNode(ALOAD, 1));
        }
      }
      if (method.name.equals("refersTo")) {
        method.instructions.insert(replaceValue(Bridge.SOUGHT_REFERENT));
      }
    }
    if (sizeOf(node) == sizeBefore) {
      throw new UnweavableException(node.name + " has no comparison that OneHeap knows");
    }
  }

  private static int sizeOf(ClassNode node) {
    return node.methods.stream().mapToInt(method -> method.instructions.size()).sum();
  }

  /** Every thread-local look-up comes here. The JIT drops these tests where it knows the class. */
  private static InsnList replaceValue(Bridge hook) {
    LabelNode isValue = new LabelNode();
    LabelNode done = new LabelNode();
    InsnList code = new InsnList();
    for (Class<?> type :
        List.of(String.class, Number.class, Character.class, Temporal.class, Duration.class)) {
      code.add(new VarInsnNode(ALOAD, 1));
      code.add(new TypeInsnNode(INSTANCEOF, Type.getInternalName(type)));
      code.add(new JumpInsnNode(IFNE, isValue));
    }
    code.add(
        Code.listOf(
            new JumpInsnNode(GOTO, done),
            isValue,
            hook.load(),
            new VarInsnNode(ALOAD, 0),
            new VarInsnNode(ALOAD, 1),
            hook.call(),
            new VarInsnNode(ASTORE, 1),
            done));
    return code;
  }

  private static void ask(Bridge hook, MethodNode method, JumpInsnNode jump) {
    method.instructions.insertBefore(
        jump, Code.listOf(hook.load(), new InsnNode(DUP_X2), new InsnNode(POP), hook.call()));
    jump.setOpcode(jump.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ);
  }

  /** After a failure, tries again if the place holds a copy of what was expected. */
  private static void retryWithCopy(MethodNode method, MethodInsnNode swap) {
    Temporary unsafe = Temporary.in(method, Type.getObjectType(UNSAFE));
    Temporary holder = Temporary.in(method, OBJECT);
    Temporary offset = Temporary.in(method, Type.LONG_TYPE);
    Temporary expected = Temporary.in(method, OBJECT);
    Temporary next = Temporary.in(method, OBJECT);
    Temporary found = Temporary.in(method, OBJECT);
    LabelNode again = new LabelNode();
    LabelNode done = new LabelNode();
    InsnList before = new InsnList();
    before.add(again);
    for (Temporary argument : List.of(unsafe, holder, offset, expected, next)) {
      before.insert(argument.store());
      before.add(argument.load());
    }
    InsnList after = Code.listOf(new InsnNode(DUP));
    if (Type.getReturnType(swap.desc).equals(Type.BOOLEAN_TYPE)) {
      String read = Type.getMethodDescriptor(OBJECT, OBJECT, Type.LONG_TYPE);
      after.add(
          Code.listOf(
              new JumpInsnNode(IFNE, done),
              unsafe.load(),
              holder.load(),
              offset.load(),
              new MethodInsnNode(INVOKEVIRTUAL, UNSAFE, "getReferenceVolatile", read)));
    } else {
      after.add(Code.listOf(expected.load(), new JumpInsnNode(IF_ACMPEQ, done), new InsnNode(DUP)));
    }
    after.add(
        Code.listOf(
            found.store(),
            Bridge.IS_SAME.load(),
            found.load(),
            expected.load(),
            Bridge.IS_SAME.call(),
            new JumpInsnNode(IFEQ, done),
            new InsnNode(POP),
            found.load(),
            expected.store(),
            new JumpInsnNode(GOTO, again),
            done));
    method.instructions.insertBefore(swap, before);
    method.instructions.insert(swap, after);
  }
}
