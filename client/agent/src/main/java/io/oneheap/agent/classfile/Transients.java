package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ACC_VOLATILE;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import io.oneheap.runtime.jvm.OwnCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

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

  private static final Set<Integer> DEFAULTS = Set.of(ACONST_NULL, ICONST_0, LCONST_0);

  /** How the names of the methods that change a collection or an array start. */
  private static final Pattern CHANGE =
      Pattern.compile(
          "add|put|set|remove|retain|replace|clear|merge|compute|offer|poll|push|pop|sort|fill");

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

  /**
   * A class's transient fields, apart from those that are known to be caches.
   *
   * @param watched those that may or may not be state, and how each is used
   * @param sources for each of those, the fields that it is worked out from
   */
  record Verdict(
      Set<String> shared, Map<String, Caching> watched, Map<String, Set<String>> sources) {}

  static Verdict in(Outline outline, byte[] classFile, Hierarchy hierarchy) {
    return outline.shareable() && outline.fields().stream().anyMatch(Transients::isTransient)
        ? new Transients(outline, classFile, hierarchy).find()
        : new Verdict(Set.of(), Map.of(), Map.of());
  }

  static boolean isTransient(FieldNode field) {
    return (field.access & (ACC_STATIC | ACC_TRANSIENT)) == ACC_TRANSIENT;
  }

  private Verdict find() {
    boolean isContainer = hierarchy.isContainer(outline);
    List<AbstractInsnNode> writing =
        code.stepsFrom(method -> WRITERS.contains(method.name + method.desc)).toList();
    boolean all = isContainer || writing.stream().anyMatch(this::makesProxy);
    Set<String> written = code.fieldsIn(writing.stream(), GETFIELD);
    Set<String> hashed = code.fieldsIn(code.stepsFrom(OwnCode::isHashCode), GETFIELD);
    Set<String> cached = code.fieldsIn(code.stepsFrom(OwnCode::isHashCode), PUTFIELD);
    Set<String> shared = new HashSet<>();
    Map<String, Caching> watched = new HashMap<>();
    Map<String, Set<String>> sources = new HashMap<>();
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
      } else if (isTransient(field) && !isCache && !isGenerated(field)) {
        watched.put(field.name, isUnused(field) ? Caching.UNUSED : cachingOf(field));
        sources.put(field.name, sourcesOf(field));
      }
    }
    return new Verdict(shared, watched, sources);
  }

  private boolean isUnused(FieldNode field) {
    return (field.access & (ACC_FINAL | ACC_VOLATILE)) == 0
        && (!Code.isReference(Type.getType(field.desc)) || field.desc.equals("Ljava/lang/String;"))
        && code.methods()
            .flatMap(OwnCode::stepsOf)
            .noneMatch(step -> step instanceof FieldInsnNode use && use.name.equals(field.name));
  }

  /** A tool such as Hibernate's enhancer keeps its own books in these. */
  private static boolean isGenerated(FieldNode field) {
    return (field.access & ACC_SYNTHETIC) != 0
        || field.name.startsWith("$")
        || field.name.startsWith("_persistence_");
  }

  private Caching cachingOf(FieldNode field) {
    List<MethodNode> fillers = code.methods().filter(each -> fillsLazily(each, field)).toList();
    if (fillers.isEmpty() || !fillers.stream().allMatch(each -> worksOut(each, field))) {
      return Caching.NONE;
    }
    Set<String> sources = sourcesOf(field);
    return isCollection(field) && code.methods().anyMatch(each -> changesBoth(each, field, sources))
        ? Caching.MIRRORED
        : Caching.DERIVED;
  }

  private Set<String> sourcesOf(FieldNode cache) {
    Set<String> sources = new TreeSet<>();
    code.methods()
        .filter(each -> fillsLazily(each, cache))
        .forEach(filler -> sources.addAll(fieldsReadBy(stepsOf(filler, true))));
    node.fields.stream().filter(Transients::isTransient).forEach(each -> sources.remove(each.name));
    return sources;
  }

  private boolean isCollection(FieldNode field) {
    return field.desc.startsWith("[") || isContainer(Type.getType(field.desc));
  }

  /**
   * Tells whether a filler takes a field's value from its object. A flag, or a value from anywhere
   * else, records that something has happened, which other nodes would have to know.
   */
  private boolean worksOut(MethodNode filler, FieldNode field) {
    List<AbstractInsnNode> filling = stepsOf(filler, true);
    List<AbstractInsnNode> steps = filling.isEmpty() ? OwnCode.stepsOf(filler).toList() : filling;
    if (isFoldedText(steps, field)) {
      return true;
    }
    List<AbstractInsnNode> stores =
        steps.stream()
            .filter(step -> code.fieldsIn(Stream.of(step), PUTFIELD).contains(field.name))
            .toList();
    // With several stores the object may choose between them, and a collection is filled later.
    boolean isFromOutside =
        stores.size() == 1
            && !isCollection(field)
            && Fills.comesFromOutside(stores.get(0).getPrevious(), filler);
    int end = stores.isEmpty() ? steps.size() : steps.indexOf(stores.get(stores.size() - 1));
    return !field.desc.equals("Z")
        && !isFromOutside
        && steps.stream().anyMatch(this::usesObject)
        && !OutsideInputs.reach(steps.subList(0, end), filler, code);
  }

  /**
   * The compiler folds text that is made of final fields into a constant. That is no flag if the
   * steps do nothing else, and no other method can find the field unset.
   */
  private boolean isFoldedText(List<AbstractInsnNode> steps, FieldNode field) {
    List<Integer> work =
        steps.stream()
            .filter(step -> step.getOpcode() >= 0 && !(step instanceof VarInsnNode))
            .map(AbstractInsnNode::getOpcode)
            .toList();
    return field.desc.equals("Ljava/lang/String;")
        && work.equals(List.of(LDC, PUTFIELD))
        && code.methods()
            .filter(each -> code.fieldsIn(OwnCode.stepsOf(each), GETFIELD).contains(field.name))
            .allMatch(each -> fillsLazily(each, field));
  }

  private boolean usesObject(AbstractInsnNode step) {
    if (step instanceof FieldInsnNode read && read.getOpcode() == GETFIELD) {
      return code.has(read.owner)
          && node.fields.stream().noneMatch(it -> it.name.equals(read.name) && isTransient(it));
    }
    return step instanceof MethodInsnNode call
        && ((code.has(call.owner) && call.getOpcode() != INVOKESTATIC)
            || (call.getPrevious() instanceof VarInsnNode load && load.var == 0));
  }

  /** Tells whether a method seems to change both a collection and what that was filled from. */
  private boolean changesBoth(MethodNode method, FieldNode field, Set<String> sources) {
    if (OwnCode.stepsOf(method).noneMatch(Transients::changes)) {
      return false;
    }
    List<AbstractInsnNode> steps = stepsOf(method, false);
    Set<String> read = fieldsReadBy(steps);
    return read.contains(field.name)
        && !Collections.disjoint(read, sources)
        && steps.stream().filter(Transients::changes).count() > 1;
  }

  /** Returns the steps of a method that {@link Fills fill} a cache, or else the others. */
  private List<AbstractInsnNode> stepsOf(MethodNode method, boolean filling) {
    return OwnCode.stepsOf(method)
        .filter(step -> Fills.include(method.instructions, step, outline) == filling)
        .toList();
  }

  /** Includes those that the class's own methods read, if the steps call them. */
  private Set<String> fieldsReadBy(List<AbstractInsnNode> steps) {
    return code.fieldsIn(code.withCalled(steps), GETFIELD);
  }

  private static boolean changes(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        ? call.getOpcode() != INVOKESPECIAL && CHANGE.matcher(call.name).lookingAt()
        : step.getOpcode() >= IASTORE && step.getOpcode() <= SASTORE;
  }

  /**
   * Tells whether a method tests a transient field for null or zero, and gives this one a value.
   */
  private boolean fillsLazily(MethodNode method, FieldNode field) {
    Stream<AbstractInsnNode> fills =
        OwnCode.stepsOf(method)
            .filter(
                step ->
                    step.getPrevious() != null
                        && !DEFAULTS.contains(step.getPrevious().getOpcode()));
    Set<String> tested =
        code.fieldsIn(OwnCode.stepsOf(method).filter(read -> Fills.testOf(read) != null), GETFIELD);
    return code.fieldsIn(fills, PUTFIELD).contains(field.name)
        && node.fields.stream().anyMatch(each -> isTransient(each) && tested.contains(each.name));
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
