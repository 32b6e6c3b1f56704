package io.oneheap.agent.jdk;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.RenderingBracket;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.collections.contents.SharedElements;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.monitors.Unwinding;
import java.lang.reflect.Field;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Puts a {@link Bracket} around Java serialization, the {@code toString} of containers, a stream's
 * terminal operation, and the {@code forEach} of values.
 */
public final class JdkCallWeaver {
  public static final String PIPELINE = "java.util.stream.AbstractPipeline";

  /** Their {@code toString} may meet shared objects, in a container that is not itself shared. */
  public static final List<Class<?>> PRINTERS =
      List.of(AbstractCollection.class, AbstractMap.class, Arrays.class);

  private JdkCallWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Function<@Nullable Object, @Nullable Object> enterStream = SharedSpliterator::enterStream;
    // Loading a class may itself run a stream. So what a stream asks is linked first.
    if (enterStream.apply(List.of().spliterator()) != null) {
      throw new IllegalStateException("A new list is never shared");
    }
    TaskHooks.isParallel(0);
    Bridge.IS_PARALLEL.set((IntUnaryOperator) TaskHooks::isParallel);
    Bridge.ENTER_STREAM.set(enterStream);
    Bridge.IN_ONE_MOMENT.set(
        (BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object>)
            (result, call) -> {
              try {
                return CallMoments.inOneMoment(result, call);
              } catch (Throwable e) {
                throw Unwinding.unchecked(e);
              }
            });
    Bridge.UNWIND_RENDERING.set(
        (BiFunction<Throwable, @Nullable Object[], @Nullable Object>)
            (thrown, call) -> {
              try {
                return CallMoments.unwindRendering(thrown, call);
              } catch (Throwable e) {
                throw Unwinding.unchecked(e);
              }
            });
    Bridge.ENTER_RENDERING.set(
        (Function<@Nullable Object, @Nullable Object>) CallMoments::enterRendering);
  }

  /** Returns the classes for {@link #weaveWalks}: those from which values get these methods. */
  public static List<Class<?>> connectWalks() throws ReflectiveOperationException {
    Set<Class<?>> declarers = new LinkedHashSet<>(List.of(Iterable.class, Map.class));
    for (Object sample : SharedElements.link()) {
      Class<?> action = sample instanceof Map ? BiConsumer.class : Consumer.class;
      declarers.add(sample.getClass().getMethod("forEach", action).getDeclaringClass());
      if (sample instanceof Collection) {
        declarers.add(sample.getClass().getMethod("stream").getDeclaringClass());
      }
    }
    Bridge.ENTER_FOR_EACH.set((Function<Object, @Nullable Object>) SharedElements::enterForEach);
    Bridge.STREAM_SOURCE.set((BiFunction<Object, Object, Object>) SharedElements::sourceOf);
    return List.copyOf(declarers);
  }

  public static void weaveWalks(ClassNode node) {
    for (MethodNode method : Bracket.methodsOf(node, Set.of("forEach"))) {
      weaveOnReceiver(method, Bridge.ENTER_FOR_EACH);
    }
    for (MethodNode method : Bracket.methodsOf(node, Set.of("stream", "parallelStream"))) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call && call.name.equals("spliterator")) {
          method.instructions.insert(call, replaceSource());
        }
      }
    }
  }

  private static InsnList replaceSource() {
    return Code.listOf(
        Bridge.STREAM_SOURCE.load(),
        new InsnNode(SWAP),
        new VarInsnNode(ALOAD, 0),
        call("BiFunction", "apply", "(Ljava/lang/Object;Ljava/lang/Object;)"),
        new TypeInsnNode(CHECKCAST, "java/util/Spliterator"));
  }

  public static void weaveSerialization(ClassNode stream) {
    for (MethodNode method : require(stream, Set.of("writeObject", "writeUnshared"))) {
      weaveOnReceiver(method, Bridge.ENTER_RENDERING);
    }
  }

  public static void weavePrinter(ClassNode printer) {
    for (MethodNode method : Bracket.methodsOf(printer, Set.of("toString", "deepToString"))) {
      if (method.desc.startsWith("()") || method.desc.startsWith("([Ljava/lang/Object;)")) {
        // A static method's array stands for the receiver.
        InsnList enter = enterOnReceiver(Bridge.ENTER_RENDERING);
        RenderingBracket.weaveInJdk(
            printer.name,
            method,
            enter,
            call -> pass(Bridge.IN_ONE_MOMENT, call),
            call -> pass(Bridge.UNWIND_RENDERING, call));
      }
    }
  }

  /** Gives a hook what is on top of the stack, and the call. */
  private static InsnList pass(Bridge hook, Code.Temporary call) {
    return Code.listOf(hook.load(), new InsnNode(SWAP), call.load(), hook.call());
  }

  public static void weaveStreams(ClassNode pipeline) {
    for (MethodNode method : require(pipeline, Set.of("evaluate", "evaluateToArrayNode"))) {
      InsnList enter =
          Code.listOf(
              Bridge.ENTER_STREAM.load(),
              new VarInsnNode(ALOAD, 0),
              fieldOf(pipeline, "sourceStage"),
              fieldOf(pipeline, "sourceSpliterator"));
      enter.add(callForCell("Function", "apply", "(Ljava/lang/Object;)"));
      Bracket.weaveInJdk(method, enter);
      if (Type.getArgumentTypes(method.desc).length == 1) { // The other one runs in mid-stream.
        method.instructions.insert(filterParallel(pipeline));
      }
    }
  }

  /** Returns code that may do what {@code sequential()} does, as a terminal operation begins. */
  private static InsnList filterParallel(ClassNode pipeline) {
    return Code.listOf(
        new VarInsnNode(ALOAD, 0),
        fieldOf(pipeline, "sourceStage"),
        new InsnNode(DUP),
        fieldOf(pipeline, "parallel"),
        Bridge.IS_PARALLEL.load(),
        new InsnNode(SWAP),
        Bridge.IS_PARALLEL.call(),
        new FieldInsnNode(PUTFIELD, pipeline.name, "parallel", "Z"));
  }

  /** Returns the classes for {@link #weaveGatherer}, which came with Java 24. */
  public static List<Class<?>> connectGatherers() throws ReflectiveOperationException {
    if (Runtime.version().feature() < 24) {
      return List.of();
    }
    Field stage = Class.forName(PIPELINE).getDeclaredField("sourceStage");
    Field source = Class.forName(PIPELINE).getDeclaredField("sourceSpliterator");
    Function<Stream<?>, @Nullable Object> enter =
        stream -> {
          Stream<?> last = TaskHooks.isParallel(1) == 0 ? stream.sequential() : stream;
          Object first = requireNonNull(JdkInternals.get(last, stage));
          return SharedSpliterator.enterStream(JdkInternals.get(first, source));
        };
    if (enter.apply(Stream.empty()) != null) { // This links it.
      throw new IllegalStateException("A new stream is never shared");
    }
    Bridge.ENTER_GATHERING.set(enter);
    return List.of(Class.forName("java.util.stream.GathererOp"));
  }

  /** Its {@code collect} goes round the methods that {@link #weaveStreams} changes. */
  public static void weaveGatherer(ClassNode gatherer) {
    for (MethodNode method : Bracket.methodsOf(gatherer, Set.of("collect"))) {
      weaveOnReceiver(method, Bridge.ENTER_GATHERING);
    }
  }

  private static void weaveOnReceiver(MethodNode method, Bridge entrance) {
    Bracket.weaveInJdk(method, enterOnReceiver(entrance));
  }

  private static InsnList enterOnReceiver(Bridge entrance) {
    InsnList enter = Code.listOf(entrance.load(), new VarInsnNode(ALOAD, 0));
    enter.add(callForCell("Function", "apply", "(Ljava/lang/Object;)"));
    return enter;
  }

  private static InsnList callForCell(String function, String name, String parameters) {
    return Code.listOf(
        call(function, name, parameters),
        new TypeInsnNode(CHECKCAST, Bracket.CELL.getInternalName()));
  }

  private static MethodInsnNode call(String function, String name, String parameters) {
    return new MethodInsnNode(
        INVOKEINTERFACE,
        "java/util/function/" + function,
        name,
        parameters + Code.OBJECT.getDescriptor());
  }

  private static List<MethodNode> require(ClassNode node, Set<String> names) {
    List<MethodNode> methods = Bracket.methodsOf(node, names);
    if (!methods.stream().map(method -> method.name).toList().containsAll(names)) {
      throw new UnweavableException(node.name + " lacks one of the methods " + names);
    }
    return methods;
  }

  private static FieldInsnNode fieldOf(ClassNode node, String name) {
    return node.fields.stream()
        .filter(field -> field.name.equals(name))
        .map(field -> new FieldInsnNode(GETFIELD, node.name, name, field.desc))
        .findFirst()
        .orElseThrow(() -> new UnweavableException(node.name + " lacks the field " + name));
  }
}
