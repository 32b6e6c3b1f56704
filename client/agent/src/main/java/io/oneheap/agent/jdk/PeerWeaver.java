package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.collections.JdkCollectionHooks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Has the JDK's {@code BitSet}, {@code EnumMap}, {@code EnumSet} and {@code PriorityQueue} call
 * {@link JdkCollectionHooks} wherever they would use the private state of a shared instance.
 */
public final class PeerWeaver {
  private static final Method APPLY = Method.getMethod("Object apply(Object)");
  private static final Method ACCEPT = Method.getMethod("void accept(Object, Object)");
  private static final Type FUNCTION = Type.getType(Function.class);
  private static final String ENUM_SET = "java/util/EnumSet";
  private static final String OUTER = "this$0";
  private static final String BIT_SET = "java/util/BitSet";
  private static final Pattern WRITES =
      Pattern.compile("(add|and|clear|flip|or|remove|retain|set|xor).*");
  private static final Set<String> PEER_TYPES =
      Set.of(BIT_SET, "java/util/Collection", "java/util/EnumMap", "java/util/Map");

  private PeerWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Function<@Nullable Object, @Nullable Object> backing = JdkCollectionHooks::backingOf;
    Function<@Nullable Object, @Nullable Object> readable = JdkCollectionHooks::readable;
    BiConsumer<Object, Boolean> plain = JdkCollectionHooks::requirePlain;
    // Loading a class may itself use one of these collections. So all that they ask is linked
    // first.
    plain.accept(
        readable.andThen(Objects::requireNonNull).apply(EnumSet.noneOf(Bridge.class)), true);
    Bridge.BACKING.set(backing);
    Bridge.READABLE.set(readable);
    Bridge.REQUIRE_PLAIN.set(plain);
  }

  /**
   * Returns the classes to change for one collection, with their iterators that no shell guards.
   */
  public static List<Class<?>> classesFor(Class<?> collection) throws ClassNotFoundException {
    List<Class<?>> classes = new ArrayList<>(List.of(collection));
    if (collection == EnumSet.class) {
      classes.add(Class.forName("java.util.RegularEnumSet"));
      classes.add(Class.forName("java.util.JumboEnumSet"));
    }
    for (Class<?> outer : List.copyOf(classes)) {
      for (Class<?> inner : outer.getNestMembers()) {
        if (Spliterator.class.isAssignableFrom(inner)
            || (collection == EnumSet.class && Iterator.class.isAssignableFrom(inner))) {
          classes.add(inner);
        }
      }
    }
    return classes;
  }

  public static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      if (method.name.equals("clone") || method.name.equals("writeObject")) {
        if (node.name.equals(ENUM_SET) || node.name.equals(BIT_SET)) {
          runOnACopy(node, method);
        }
      } else if ((method.access & (ACC_PUBLIC | ACC_STATIC | ACC_ABSTRACT | ACC_BRIDGE))
          == ACC_PUBLIC) {
        weave(node, method);
      }
    }
  }

  private static void weave(ClassNode node, MethodNode method) {
    if (node.nestHostClass != null) {
      beforeReturns(method, code -> loadOuter(code, node));
    } else if (node.name.equals("java/util/PriorityQueue")) {
      if ((method.access & ACC_FINAL) != 0) {
        forwardIfShared(method, Collection.class);
      }
    } else {
      readCopiesOfPeers(method);
      boolean bits = node.name.equals(BIT_SET);
      if ((bits || node.superName.equals(ENUM_SET)) && !method.name.equals("<init>")) {
        beforeReturns(method, GeneratorAdapter::loadThis);
        forwardIfShared(method, bits ? BitSet.class : Collection.class);
      }
    }
  }

  private static void loadOuter(GeneratorAdapter code, ClassNode inner) {
    FieldNode outer =
        inner.fields.stream()
            .filter(field -> field.name.equals(OUTER))
            .findAny()
            .orElseThrow(() -> new UnweavableException(inner.name + " has no outer instance"));
    code.loadThis();
    code.getField(Type.getObjectType(inner.name), OUTER, Type.getType(outer.desc));
  }

  private static void beforeReturns(MethodNode method, Consumer<GeneratorAdapter> loadCollection) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() >= IRETURN && step.getOpcode() <= RETURN) {
        method.instructions.insertBefore(
            step,
            AtomicWeaver.generate(
                method,
                code -> {
                  Bridge.REQUIRE_PLAIN.load().accept(code);
                  loadCollection.accept(code);
                  code.push(WRITES.matcher(method.name).matches());
                  code.valueOf(Type.BOOLEAN_TYPE);
                  code.invokeInterface(Type.getType(BiConsumer.class), ACCEPT);
                }));
      }
    }
  }

  private static void forwardIfShared(MethodNode method, Class<?> backing) {
    prepend(
        method,
        code -> {
          Label plain = code.newLabel();
          Bridge.BACKING.load().accept(code);
          code.loadThis();
          code.invokeInterface(FUNCTION, APPLY);
          code.dup();
          code.ifNull(plain);
          code.checkCast(Type.getType(backing));
          code.loadArgs();
          String erased = method.desc.replace("java/lang/Enum", "java/lang/Object");
          int opcode = backing.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
          code.visitMethodInsn(
              opcode, Type.getInternalName(backing), method.name, erased, backing.isInterface());
          code.returnValue();
          code.mark(plain);
          code.pop();
        });
  }

  private static void runOnACopy(ClassNode node, MethodNode method) {
    prepend(
        method,
        code -> {
          readable(code, code::loadThis, Type.getObjectType(node.name));
          code.visitVarInsn(ASTORE, 0);
        });
  }

  private static void readCopiesOfPeers(MethodNode method) {
    Type[] parameters = Type.getArgumentTypes(method.desc);
    if (parameters.length == 1
        && (method.name.equals("equals") || PEER_TYPES.contains(parameters[0].getInternalName()))) {
      prepend(
          method,
          code -> {
            readable(code, () -> code.loadArg(0), parameters[0]);
            code.storeArg(0);
          });
    }
  }

  private static void readable(GeneratorAdapter code, Runnable load, Type type) {
    Bridge.READABLE.load().accept(code);
    load.run();
    code.invokeInterface(FUNCTION, APPLY);
    code.checkCast(type);
  }

  private static void prepend(MethodNode method, Consumer<GeneratorAdapter> body) {
    method.instructions.insert(AtomicWeaver.generate(method, body));
  }
}
