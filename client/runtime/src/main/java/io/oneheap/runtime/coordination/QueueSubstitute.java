package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.V17;
import static org.objectweb.asm.commons.Method.getMethod;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.collections.Substitute;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.lists.BinaryHeap;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * A JDK queue class, and the generated subclass that woven code creates in its place. That forwards
 * every public method of the running JDK's class to a {@link GuardedQueue}, or throws. It never
 * uses its superclass, because a thread that waited there could not be moved to the heap.
 */
final class QueueSubstitute {
  static final List<QueueSubstitute> ALL =
      List.of(
          new QueueSubstitute(
              ArrayBlockingQueue.class, like -> new ArrayBlockingQueue<>(like.capacity, like.fair)),
          new QueueSubstitute(
              LinkedBlockingQueue.class, like -> new LinkedBlockingQueue<>(like.capacity)),
          new QueueSubstitute(
              LinkedBlockingDeque.class, like -> new LinkedBlockingDeque<>(like.capacity)),
          new QueueSubstitute(
              PriorityBlockingQueue.class,
              like -> new PriorityBlockingQueue<>(1, like.comparator())),
          new QueueSubstitute(DelayQueue.class, like -> Contents.cast(new DelayQueue<>())),
          new QueueSubstitute(ConcurrentLinkedQueue.class, like -> new ConcurrentLinkedQueue<>()),
          new QueueSubstitute(ConcurrentLinkedDeque.class, like -> new ConcurrentLinkedDeque<>()));

  /** The empty constructors of the shareable collections that hold the elements. */
  private static final ClassValue<Constructor<?>> SHELLS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> plain) {
          String name = requireNonNull(Substitute.shellFor(Type.getInternalName(plain)));
          try {
            return Class.forName(name.replace('/', '.')).getConstructor();
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find the shareable " + plain.getName(), e);
          }
        }
      };

  private static final Type CORE = Type.getType(GuardedQueue.class);
  private static final String FIELD = "queue";

  private static final ClassValue<VarHandle> CORES =
      new ClassValue<>() {
        @Override
        protected VarHandle computeValue(Class<?> generated) {
          return PrivateFields.find(generated, FIELD);
        }
      };

  final Class<?> plainType;
  private final Function<GuardedQueue<Object>, Queue<Object>> plain;
  private @Nullable Class<?> generated;

  private QueueSubstitute(Class<?> plainType, Function<GuardedQueue<Object>, Queue<Object>> plain) {
    this.plainType = plainType;
    this.plain = plain;
  }

  static QueueSubstitute of(Object substitute) {
    return ALL.stream()
        .filter(each -> each.plainType.isInstance(substitute))
        .findAny()
        .orElseThrow();
  }

  /** Returns what a collection forwards to, or null if it is no substitute for a queue. */
  static @Nullable GuardedQueue<?> coreOf(Collection<?> collection) {
    return collection instanceof Assembly
        ? (GuardedQueue<?>) CORES.get(collection.getClass()).get(collection)
        : null;
  }

  @SuppressWarnings("unchecked")
  Object plainCopy(GuardedQueue<?> queue) {
    Queue<Object> copy = plain.apply((GuardedQueue<Object>) queue);
    copy.addAll(queue);
    return copy;
  }

  Object assemble(@Nullable Object[] parts) {
    try {
      return type().getConstructor(Object[].class).newInstance((Object) parts);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a shareable " + plainType.getName(), e);
    }
  }

  /** Takes a JDK constructor's arguments, or an array of parts from the heap. */
  @SuppressWarnings("unchecked")
  static GuardedQueue<Object> construct(Object substitute, Object[] arguments) {
    boolean delays = substitute instanceof DelayQueue;
    boolean prioritized = delays || substitute instanceof PriorityBlockingQueue;
    if (arguments.length == 1 && arguments[0] instanceof Object[] parts) {
      Queue<Object> elements =
          prioritized
              ? new BinaryHeap<>((List<Object>) parts[1], (Comparator<Object>) parts[4])
              : storedElements(parts[1]);
      return new GuardedQueue<>(
          substitute, (Gauge) parts[0], elements, (int) parts[2], (boolean) parts[3]);
    }
    int size = Integer.MAX_VALUE;
    boolean fair = false;
    Comparator<?> order = null;
    Collection<?> initial = List.of();
    for (Object argument : arguments) {
      if (argument instanceof Integer given) {
        size = given;
      } else if (argument instanceof Boolean given) {
        fair = given;
      } else if (prioritized && arguments.length == 2) {
        order = (Comparator<?>) argument;
      } else {
        initial = (Collection<?>) argument;
        order = delays ? null : orderOf(initial);
      }
    }
    Queue<Object> elements =
        prioritized
            ? new BinaryHeap<>(newList(), (Comparator<Object>) order)
            : new ChunkedDeque<>(QueueSubstitute::newList);
    elements.addAll(List.copyOf(initial));
    if (size < Math.max(1, elements.size())) {
      throw new IllegalArgumentException("Too small a capacity: " + size);
    }
    int capacity = prioritized ? Integer.MAX_VALUE : size;
    GuardedQueue<Object> queue =
        new GuardedQueue<>(substitute, new Gauge(0), elements, capacity, fair);
    queue.localLength = elements.size();
    return queue;
  }

  /** Earlier releases kept all of a queue's elements in one deque. */
  @SuppressWarnings("unchecked")
  private static Queue<Object> storedElements(Object part) {
    return part instanceof Queue<?> whole
        ? (Queue<Object>) whole
        : new ChunkedDeque<>(QueueSubstitute::newList, (List<@Nullable Object>) part);
  }

  private static @Nullable Comparator<?> orderOf(Collection<?> source) {
    if (source instanceof SortedSet<?> sorted) {
      return sorted.comparator();
    }
    return source instanceof PriorityBlockingQueue<?> queue ? queue.comparator() : null;
  }

  @SuppressWarnings("unchecked")
  private static <T extends @Nullable Object> List<T> newList() {
    try {
      return (List<T>) SHELLS.get(ArrayList.class).newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a shareable list", e);
    }
  }

  static RuntimeException unknown(String method) {
    return new UnshareableException(
        "Cannot call " + method + ", which is newer than OneHeap. Use the methods of Java 17.");
  }

  synchronized Class<?> type() {
    if (generated == null) {
      try {
        generated = MethodHandles.lookup().defineClass(write());
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot generate a shareable " + plainType.getName(), e);
      }
    }
    return generated;
  }

  private byte[] write() {
    String name = getClass().getPackageName() + ".Shareable" + plainType.getSimpleName();
    Type self = Type.getObjectType(name.replace('.', '/'));
    ClassWriter out = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    String[] interfaces = {Type.getInternalName(Assembly.class)};
    String parent = Type.getInternalName(plainType);
    out.visit(V17, ACC_PUBLIC, self.getInternalName(), null, parent, interfaces);
    out.visitField(
        ACC_PRIVATE | ACC_FINAL | ACC_TRANSIENT, FIELD, CORE.getDescriptor(), null, null);
    writeConstructor(out, self, getMethod("void <init>(Object[])"));
    for (Constructor<?> constructor : plainType.getConstructors()) {
      writeConstructor(out, self, getMethod(constructor));
    }
    List<Method> methods = new ArrayList<>(List.of(plainType.getMethods()));
    methods.addAll(List.of(Assembly.class.getMethods()));
    Set<Object> written = new HashSet<>();
    for (Method method : methods) {
      // The reverse of a deque is a view that calls only its public methods.
      if (!Modifier.isStatic(method.getModifiers())
          && method.getDeclaringClass() != Object.class
          && !method.getName().equals("reversed")
          && written.add(getMethod(method))) {
        writeForward(out, self, getMethod(method), targetOf(method));
      }
    }
    org.objectweb.asm.commons.Method writeReplace = getMethod("Object writeReplace()");
    writeForward(out, self, writeReplace, writeReplace);
    return out.toByteArray();
  }

  /** Returns the method of {@link GuardedQueue} that does the work, if there is one. */
  private static org.objectweb.asm.commons.@Nullable Method targetOf(Method method) {
    Class<?>[] parameters =
        Arrays.stream(method.getParameterTypes())
            .map(QueueSubstitute::erase)
            .toArray(Class<?>[]::new);
    try {
      Method ours = GuardedQueue.class.getMethod(method.getName(), parameters);
      return ours.getReturnType() == erase(method.getReturnType()) ? getMethod(ours) : null;
    } catch (NoSuchMethodException absent) {
      return null;
    }
  }

  private static Class<?> erase(Class<?> type) {
    return type == Delayed.class ? Object.class : type;
  }

  private void writeConstructor(
      ClassWriter out, Type self, org.objectweb.asm.commons.Method constructor) {
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, constructor, null, null, out);
    code.loadThis();
    boolean needsCapacity = plainType == ArrayBlockingQueue.class;
    if (needsCapacity) {
      code.push(1);
    }
    code.invokeConstructor(
        Type.getType(plainType), getMethod(needsCapacity ? "void <init>(int)" : "void <init>()"));
    code.loadThis();
    code.loadThis();
    code.loadArgArray();
    code.invokeStatic(
        Type.getType(QueueSubstitute.class),
        getMethod(CORE.getClassName() + " construct(Object, Object[])"));
    code.putField(self, FIELD, CORE);
    code.returnValue();
    code.endMethod();
  }

  private void writeForward(
      ClassWriter out,
      Type self,
      org.objectweb.asm.commons.Method method,
      org.objectweb.asm.commons.@Nullable Method target) {
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, method, null, null, out);
    if (target != null) {
      code.loadThis();
      code.getField(self, FIELD, CORE);
      code.loadArgs();
      code.invokeVirtual(CORE, target);
      if (!target.getReturnType().equals(method.getReturnType())) {
        code.checkCast(method.getReturnType());
      }
      code.returnValue();
    } else {
      code.push(plainType.getSimpleName() + "." + method.getName());
      code.invokeStatic(
          Type.getType(QueueSubstitute.class), getMethod("RuntimeException unknown(String)"));
      code.throwException();
    }
    code.endMethod();
  }
}
