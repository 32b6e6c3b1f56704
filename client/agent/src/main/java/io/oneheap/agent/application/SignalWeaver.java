package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.calls.TaskHooks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link TaskHooks} where the application wakes another thread through a synchronizer, and
 * where it is woken. A library's signals, such as a logger's, pass nothing on.
 */
public final class SignalWeaver {
  private static final String CONCURRENT = "java/util/concurrent/";

  /** How the names of a synchronizer's methods begin. One may both tell and hear. */
  private record Methods(List<String> telling, List<String> hearing) {}

  private static final Methods FUTURE =
      new Methods(List.of("complete", "obtrude", "cancel"), List.of("get", "join", "isDone"));

  private static final Methods SEMAPHORE =
      new Methods(List.of("release"), List.of("acquire", "tryAcquire"));
  private static final Methods CONDITION = new Methods(List.of("signal"), List.of("await"));

  private static final Map<String, Methods> SYNCHRONIZERS =
      Map.of(
          "CountDownLatch",
          new Methods(List.of("countDown"), List.of("await", "getCount")),
          "Semaphore",
          SEMAPHORE,
          "CyclicBarrier",
          new Methods(List.of("await"), List.of("await")),
          "Phaser",
          new Methods(List.of("arrive"), List.of("arriveAndAwait", "await")),
          "Exchanger",
          new Methods(List.of("exchange"), List.of("exchange")),
          "locks/Condition",
          CONDITION,
          "CompletableFuture",
          FUTURE,
          "Future",
          FUTURE);

  private static final Set<String> NOTIFYING = Set.of("notify", "notifyAll");

  private SignalWeaver() {}

  public static void weave(MethodNode method, Hierarchy hierarchy) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && (call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE)) {
        weave(method, call, hierarchy);
      }
    }
  }

  private static void weave(MethodNode method, MethodInsnNode call, Hierarchy hierarchy) {
    if (NOTIFYING.contains(call.name) && call.desc.equals("()V")) {
      method.instructions.insertBefore(
          call, Code.listOf(new InsnNode(DUP), hook(TaskHooks.class, "signal")));
      return;
    }
    Methods methods = methodsOf(call, hierarchy);
    boolean tells = methods.telling.stream().anyMatch(call.name::startsWith);
    boolean hears = methods.hearing.stream().anyMatch(call.name::startsWith);
    MethodInsnNode tell =
        methods.equals(SEMAPHORE)
            ? hook(SignalHooks.class, "passing") // Its substitute knows whether that wakes anybody.
            : hook(TaskHooks.class, methods.equals(CONDITION) ? "signal" : "tell");
    hookAround(method, call, 0, tells ? tell : null, hears ? hook(TaskHooks.class, "hear") : null);
  }

  /** Passes one of a call's operands, of which the receiver is the first, to hooks around it. */
  public static void hookAround(
      MethodNode method,
      MethodInsnNode call,
      int operand,
      @Nullable MethodInsnNode first,
      @Nullable MethodInsnNode last) {
    if (first == null && last == null) {
      return;
    }
    List<Temporary> later = new ArrayList<>();
    InsnList before = new InsnList();
    Type[] types = Type.getArgumentTypes(call.desc);
    for (int i = operand; i < types.length; i++) {
      Temporary argument = Temporary.in(method, types[i]);
      later.add(argument);
      before.insert(argument.store());
    }
    if (first != null) {
      before.add(Code.listOf(new InsnNode(DUP), first));
    }
    if (last != null) {
      Temporary kept = Temporary.in(method, Code.OBJECT);
      before.add(Code.listOf(new InsnNode(DUP), kept.store()));
      InsnList after = kept.take();
      after.add(last);
      method.instructions.insert(call, after);
    }
    later.forEach(argument -> before.add(argument.take()));
    method.instructions.insertBefore(call, before);
  }

  private static Methods methodsOf(MethodInsnNode call, Hierarchy hierarchy) {
    Methods none = new Methods(List.of(), List.of());
    boolean mayMatter =
        SYNCHRONIZERS.values().stream()
            .flatMap(each -> Stream.concat(each.telling.stream(), each.hearing.stream()))
            .anyMatch(call.name::startsWith);
    String declarer = mayMatter ? hierarchy.unwovenDeclarer(call).orElse("") : "";
    return declarer.startsWith(CONCURRENT)
        ? SYNCHRONIZERS.getOrDefault(declarer.substring(CONCURRENT.length()), none)
        : none;
  }

  private static MethodInsnNode hook(Class<?> hooks, String name) {
    return Code.hook(hooks, name, Type.VOID_TYPE, Code.OBJECT);
  }
}
