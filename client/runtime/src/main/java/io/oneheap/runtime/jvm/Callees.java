package io.oneheap.runtime.jvm;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the code that may run on an object while it is made: its own methods and lambdas, its inner
 * classes, and the methods of other classes that take it. For one thread.
 */
final class Callees {
  private record Call(String owner, String name, String descriptor) {}

  private final Class<?> type;
  private final OwnCode own;
  private final Map<Call, List<MethodNode>> targets = new HashMap<>();

  Callees(Class<?> type) {
    this.type = type;
    own = read(Type.getInternalName(type));
  }

  /** Returns some steps, and all that they may lead to. */
  List<AbstractInsnNode> addTo(Stream<AbstractInsnNode> first) {
    List<AbstractInsnNode> steps = new ArrayList<>(first.toList());
    Set<MethodNode> reached = new HashSet<>();
    for (int at = 0; at < steps.size(); at++) {
      callsIn(steps.get(at))
          .flatMap(call -> targets.computeIfAbsent(call, this::find).stream())
          .filter(reached::add)
          .flatMap(OwnCode::stepsOf)
          .forEach(steps::add);
    }
    return steps;
  }

  private static Stream<Call> callsIn(AbstractInsnNode step) {
    if (step instanceof InvokeDynamicInsnNode lambda) {
      return Stream.of(lambda.bsmArgs)
          .filter(Handle.class::isInstance)
          .map(Handle.class::cast)
          .map(body -> new Call(body.getOwner(), body.getName(), body.getDesc()));
    }
    return step instanceof MethodInsnNode call
        ? Stream.of(new Call(call.owner, call.name, call.desc))
        : Stream.empty();
  }

  private List<MethodNode> find(Call call) {
    boolean constructs = call.name.equals("<init>");
    if (own.has(call.owner)) {
      return constructs ? List.of() : named(own, call); // That makes another object.
    } else if (own.classes().stream()
        .noneMatch(it -> call.descriptor.contains("L" + it.name + ";"))) {
      return List.of();
    }
    // What a constructor is given, each method of its class can use.
    return constructs ? read(call.owner).methods().toList() : named(read(call.owner), call);
  }

  private static List<MethodNode> named(OwnCode code, Call call) {
    return code.methods()
        .filter(method -> method.name.equals(call.name) && method.desc.equals(call.descriptor))
        .toList();
  }

  private OwnCode read(String name) {
    Stream<ClassNode> classes = OwnCode.withSupertypes(type, name);
    return new OwnCode(classes.filter(each -> !each.name.startsWith("java/")).toList());
  }
}
