package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.V17;

import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The static fields of a class in {@code java.lang}, which every loader sees. Code that cannot see
 * the runtime, such as the JDK's, calls it through these.
 */
public enum Bridge {
  DIVERTS(Predicate.class),
  CALL(Function.class),
  WITH_REAL_FIELDS(Function.class),
  ARRAY_TO_READ(Function.class),
  REFUSE(BiConsumer.class),
  LIST_OF_SHARED_ARRAY(Function.class),
  HAS_SHARED_STATE(Predicate.class),
  CALL_ON_COPY(Function.class),
  BACKING(Function.class),
  READABLE(Function.class),
  REQUIRE_PLAIN(BiConsumer.class),
  PRIMITIVES_SET(BiConsumer.class),
  REFERENCES_SET(BiConsumer.class),
  ARRAY_FILLED(Consumer.class),
  ENTER_RENDERING(Function.class),
  IN_ONE_MOMENT(BiFunction.class),
  UNWIND_RENDERING(BiFunction.class),
  ENTER_STREAM(Function.class),
  ENTER_GATHERING(Function.class),
  IS_PARALLEL(IntUnaryOperator.class),
  STREAM_SOURCE(BiFunction.class),
  ENTER_FOR_EACH(Function.class),
  ENUM_HASH(ToIntFunction.class),
  REFERENCED(BiConsumer.class),
  REFERENCED_WITH_QUEUE(BiConsumer.class),
  BEFORE_UNPARK(Consumer.class),
  AFTER_UNPARK(Consumer.class),
  FIND_CLASS(BiFunction.class),
  WEAVE_HIDDEN(Function.class),
  DEFINING(Consumer.class),
  FINDING(Consumer.class),
  DEFINED(Consumer.class),
  HAND_OVER(BiConsumer.class),
  PUT(BiConsumer.class),
  TAKE(BiConsumer.class),
  AWAITING(Function.class),
  COMPLETING(Consumer.class),
  START_COROUTINE(Consumer.class),
  BEGIN_STEP(BiFunction.class),
  SERVE_OTHERS(Runnable.class),
  END_COROUTINE(Consumer.class),
  LOOKED_AT(Consumer.class),
  LOOKED_AT_BY_STAGE(Consumer.class),
  FORK(Consumer.class),
  INVOKED(Runnable.class),
  BEGIN_TASK(Function.class),
  RUN_IN_POOL(BiConsumer.class),
  MARK_HOLDS(Supplier.class),
  TASK_ENDED(Consumer.class),
  TASK_THREW(BiConsumer.class),
  SWALLOWED(Consumer.class),
  HANDLED(Consumer.class),
  HANDLED_FOR_FORKS(Consumer.class),
  REFLECTING(Consumer.class),
  IS_SAME(BiPredicate.class),
  IS_SAME_KEY(BiPredicate.class),
  IDENTITY_HASH(ToIntFunction.class),
  REFERENT(BiFunction.class),
  SOUGHT_REFERENT(BiFunction.class),
  HOOKS(Function.class);

  private static final String CLASS = "java/lang/OneHeapBridge";

  private final Class<?> type;

  Bridge(Class<?> type) {
    this.type = type;
  }

  public static void define() {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V17, ACC_PUBLIC | ACC_FINAL, CLASS, null, "java/lang/Object", null);
    for (Bridge field : values()) {
      String descriptor = Type.getDescriptor(field.type);
      writer.visitField(ACC_PUBLIC | ACC_STATIC, field.name(), descriptor, null, null);
    }
    JdkInternals.defineInBootLoader(writer.toByteArray());
  }

  public void set(Object function) throws ReflectiveOperationException {
    Class.forName(CLASS.replace('/', '.')).getField(name()).set(null, function);
  }

  public FieldInsnNode load() {
    return new FieldInsnNode(GETSTATIC, CLASS, name(), Type.getDescriptor(type));
  }

  /** Returns the call of the function, which takes what {@link #load} has pushed. */
  MethodInsnNode call() {
    for (Method method : type.getMethods()) {
      if (Modifier.isAbstract(method.getModifiers())) {
        return new MethodInsnNode(
            INVOKEINTERFACE,
            Type.getInternalName(type),
            method.getName(),
            Type.getMethodDescriptor(method));
      }
    }
    throw new IllegalStateException(type + " is no function");
  }
}
