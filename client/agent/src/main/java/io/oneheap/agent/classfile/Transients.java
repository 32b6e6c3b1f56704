package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import io.oneheap.runtime.jvm.OwnCode;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the transient fields that are part of an object's state, and so are shared. Such a field is
 * transient only because the class serializes it by hand, or works it out again.
 */
final class Transients {
  private static final Set<String> WRITERS =
      Set.of(
          "writeObject(Ljava/io/ObjectOutputStream;)V",
          "writeExternal(Ljava/io/ObjectOutput;)V",
          "writeReplace()Ljava/lang/Object;");

  private final ClassNode node;
  private final OwnCode code;
  private final Outline outline;
  private final Hierarchy hierarchy;

  private Transients(Outline outline, byte[] classFile, Hierarchy hierarchy) {
    this.node = OwnCode.parse(classFile);
    this.code = new OwnCode(List.of(node));
    this.outline = outline;
    this.hierarchy = hierarchy;
  }

  static Set<String> sharedIn(Outline outline, byte[] classFile, Hierarchy hierarchy) {
    return outline.shareable() && outline.fields().stream().anyMatch(Transients::isTransient)
        ? new Transients(outline, classFile, hierarchy).find()
        : Set.of();
  }

  private static boolean isTransient(FieldNode field) {
    return (field.access & (ACC_STATIC | ACC_TRANSIENT)) == ACC_TRANSIENT;
  }

  private Set<String> find() {
    boolean isContainer = hierarchy.isContainer(outline);
    List<AbstractInsnNode> writing =
        code.stepsFrom(method -> WRITERS.contains(method.name + method.desc)).toList();
    boolean all = isContainer || writing.stream().anyMatch(this::makesProxy);
    Set<String> written = code.fieldsIn(writing.stream(), GETFIELD);
    Set<String> hashed = code.fieldsIn(code.stepsFrom(OwnCode::isHashCode), GETFIELD);
    Set<String> cached = code.fieldsIn(code.stepsFrom(OwnCode::isHashCode), PUTFIELD);
    Set<String> shared = new HashSet<>();
    for (FieldNode field : node.fields) {
      boolean isInt = field.desc.equals("I");
      boolean isState =
          all || written.contains(field.name) || (isInt && hashed.contains(field.name));
      boolean isCache =
          isMarkedLazy(field)
              || (isInt && cached.contains(field.name))
              || (isContainer && holdsView(field));
      if (isTransient(field) && isState && !isCache) {
        shared.add(field.name);
      }
    }
    return shared;
  }

  /** A serialization proxy is given the whole object, and may read any of it. */
  private boolean makesProxy(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.name.equals("<init>")
        && call.desc.contains("L" + node.name + ";");
  }

  /** Error Prone's annotation says that any thread may work out the field again. */
  private static boolean isMarkedLazy(FieldNode field) {
    return Stream.of(field.visibleAnnotations, field.invisibleAnnotations)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .anyMatch(annotation -> annotation.desc.endsWith("/LazyInit;"));
  }

  /** A method such as {@code keySet} keeps its view, which each node can make for itself. */
  private boolean holdsView(FieldNode field) {
    return isTransient(field)
        && isContainer(Type.getType(field.desc))
        && code.methods()
            .filter(method -> code.fieldsIn(OwnCode.stepsOf(method), PUTFIELD).contains(field.name))
            .anyMatch(this::givesView);
  }

  private boolean givesView(MethodNode method) {
    String start = method.name + "()";
    return method.desc.startsWith("()")
        && isContainer(Type.getReturnType(method.desc))
        && hierarchy.hasSupertype(
            outline,
            each ->
                each.isInterface()
                    && each.methods().keySet().stream().anyMatch(key -> key.startsWith(start)));
  }

  private boolean isContainer(Type type) {
    return type.getSort() == Type.OBJECT && hierarchy.isCollection(type.getInternalName());
  }
}
