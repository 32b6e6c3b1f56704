package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.calls.QueueHooks;
import io.oneheap.runtime.calls.TaskHooks;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives a subclass of one of the JDK's concurrent queues the hooks that the substitute for that
 * queue has. Each way into the JDK's code, by {@code super} or by inheritance, leads through a
 * private method that calls them.
 */
final class QueueWeaver {
  /** The JDK's other queues have hooks of their own. */
  private static final List<Class<?>> QUEUES =
      List.of(
          ArrayBlockingQueue.class,
          LinkedBlockingQueue.class,
          LinkedBlockingDeque.class,
          PriorityBlockingQueue.class,
          ConcurrentLinkedQueue.class,
          ConcurrentLinkedDeque.class);

  private static final Pattern PUTS = Pattern.compile("push|(add|offer|put)(First|Last)?");
  private static final Pattern TAKES = Pattern.compile("pop|(poll|take|remove)(First|Last)?");
  private static final Pattern LOOKS = Pattern.compile("element|(peek|get)(First|Last)?");
  private static final Set<String> OF_SEVERAL =
      Set.of("addAll", "drainTo", "toArray", "iterator", "descendingIterator");
  private static final Type COLLECTION = Type.getType(Collection.class);
  private static final Type ITERATOR = Type.getType(Iterator.class);
  private static final Type RUNNABLE = Type.getType(Runnable.class);

  private QueueWeaver() {}

  /** Comes after the passes over the class's methods. */
  static void weave(ClassNode node) {
    for (Class<?> queue : QUEUES) {
      if (Type.getInternalName(queue).equals(node.superName)) {
        Set<Method> done = new HashSet<>();
        for (java.lang.reflect.Method inherited : queue.getMethods()) {
          Method method = Method.getMethod(inherited);
          if (passesItems(method) && done.add(method)) {
            weave(node, method, inherited.getExceptionTypes());
          }
        }
      }
    }
  }

  private static boolean passesItems(Method method) {
    return PUTS.matcher(method.getName()).matches()
        || returnsItem(method, TAKES)
        || returnsItem(method, LOOKS)
        || OF_SEVERAL.contains(method.getName());
  }

  private static boolean returnsItem(Method method, Pattern names) {
    return names.matcher(method.getName()).matches() && method.getReturnType().equals(Code.OBJECT);
  }

  private static void weave(ClassNode node, Method method, Class<?>[] exceptions) {
    String name = method.getName();
    String descriptor = method.getDescriptor();
    if (node.methods.stream()
        .noneMatch(own -> name.equals(own.name) && descriptor.equals(own.desc))) {
      Type[] thrown = Arrays.stream(exceptions).map(Type::getType).toArray(Type[]::new);
      GeneratorAdapter code =
          new GeneratorAdapter(ACC_PUBLIC | ACC_BRIDGE | ACC_SYNTHETIC, method, null, thrown, node);
      callSuper(code, node, method);
      code.returnValue();
    }
    MethodNode hooked = withHooks(node, method);
    for (MethodNode caller : node.methods) {
      for (AbstractInsnNode instruction : caller.instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.getOpcode() == INVOKESPECIAL
            && call.owner.equals(node.superName)
            && call.name.equals(name)
            && call.desc.equals(descriptor)) {
          call.owner = node.name;
          call.name = hooked.name;
        }
      }
    }
    node.methods.add(hooked);
  }

  private static MethodNode withHooks(ClassNode node, Method method) {
    String name = method.getName();
    int access = ACC_PRIVATE | ACC_SYNTHETIC;
    MethodNode hooked =
        new MethodNode(access, "oneheap$super$" + name, method.getDescriptor(), null, null);
    hooked.maxLocals = Type.getArgumentsAndReturnSizes(hooked.desc) >> 2;
    GeneratorAdapter code = new GeneratorAdapter(hooked, access, hooked.name, hooked.desc);
    beforeCall(code, name);
    callSuper(code, node, method);
    afterCall(code, method);
    code.returnValue();
    if (returnsItem(method, TAKES)) {
      InsnList begin =
          Code.listOf(
              new VarInsnNode(ALOAD, 0),
              Code.hook(TaskHooks.class, "awaiting", RUNNABLE, Code.OBJECT));
      Function<Temporary, InsnList> end =
          kept ->
              Code.listOf(
                  kept.load(),
                  new MethodInsnNode(INVOKEINTERFACE, RUNNABLE.getInternalName(), "run", "()V"));
      Bracket.weave(hooked, RUNNABLE, begin, end, end);
    }
    return hooked;
  }

  private static void beforeCall(GeneratorAdapter code, String name) {
    MethodInsnNode hook;
    if (PUTS.matcher(name).matches()) {
      hook = Code.hook(TaskHooks.class, "put", Type.VOID_TYPE, Code.OBJECT, Code.OBJECT);
    } else if (name.equals("addAll")) {
      hook = Code.hook(QueueHooks.class, "putAll", Type.VOID_TYPE, Code.OBJECT, COLLECTION);
    } else if (name.equals("drainTo")) {
      hook = Code.hook(QueueHooks.class, "draining", COLLECTION, Code.OBJECT, COLLECTION);
    } else {
      return;
    }
    code.loadThis();
    code.loadArg(0);
    hook.accept(code);
    if (name.equals("drainTo")) {
      code.storeArg(0);
    }
  }

  private static void afterCall(GeneratorAdapter code, Method method) {
    Type result = method.getReturnType();
    if (returnsItem(method, TAKES)) {
      code.dup();
      code.loadThis();
      Code.hook(TaskHooks.class, "take", Type.VOID_TYPE, Code.OBJECT, Code.OBJECT).accept(code);
    } else if (returnsItem(method, LOOKS)) {
      code.dup();
      Code.hook(TaskHooks.class, "receive", Type.VOID_TYPE, Code.OBJECT).accept(code);
    } else if (result.getSort() == Type.ARRAY) {
      code.dup();
      Code.hook(QueueHooks.class, "receiveAll", Type.VOID_TYPE, result).accept(code);
    } else if (result.equals(ITERATOR)) {
      Code.hook(QueueHooks.class, "receiving", ITERATOR, ITERATOR).accept(code);
    }
  }

  private static void callSuper(GeneratorAdapter code, ClassNode node, Method method) {
    code.loadThis();
    code.loadArgs();
    code.visitMethodInsn(
        INVOKESPECIAL, node.superName, method.getName(), method.getDescriptor(), false);
  }
}
