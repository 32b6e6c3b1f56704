package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.KeptHashes;
import io.oneheap.runtime.fields.TableKeys;
import io.oneheap.runtime.jvm.OwnCode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Shows {@link KeptHashes} what a container, or a key that keeps its hash, is about to hash, and
 * {@link TableKeys} each look-up.
 */
final class HashWeaver {
  private static final Pattern LOOK_UPS =
      Pattern.compile("contains(Key)?|(get|put|add|remove|replace|compute|merge).*");

  /** With how the name of each one's hook ends. */
  private static final Map<Type, String> HASHERS =
      Map.of(Type.getType(ToIntFunction.class), "", Type.getType(Function.class), "Boxing");

  private HashWeaver() {}

  static void weave(ClassNode node, Outline outline, Hierarchy hierarchy) {
    OwnCode code = new OwnCode(List.of(node));
    if (outline.shareable()
        && code.methods().anyMatch(HashWeaver::looksUp)
        && hierarchy.isContainer(outline)) {
      code.methods().filter(HashWeaver::looksUp).forEach(HashWeaver::weaveLookUp);
    }
    if (code.methods()
        .flatMap(OwnCode::stepsOf)
        .noneMatch(step -> OwnCode.isHashCall(step) || makesHasher(node, step))) {
      return;
    }
    if (hierarchy.isContainer(outline)) {
      code.placingMethods().stream().filter(HashWeaver::hasThis).forEach(HashWeaver::weaveTable);
    } else if (outline.methods().containsKey("equals(Ljava/lang/Object;)Z")) {
      Set<String> kept = keptHashesOf(code, outline);
      if (!kept.isEmpty()) {
        code.reachedFrom(method -> writesAny(code, method, kept) || constructs(method, node))
            .forEach(method -> weaveKey(node, method));
      }
    }
  }

  private static boolean looksUp(MethodNode method) {
    return (method.access & (ACC_PUBLIC | ACC_STATIC)) == ACC_PUBLIC
        && method.instructions.size() > 0
        && method.desc.startsWith("(Ljava/lang/Object;")
        && LOOK_UPS.matcher(method.name).matches();
  }

  private static void weaveLookUp(MethodNode method) {
    method.instructions.insert(
        Code.listOf(
            new VarInsnNode(ALOAD, 0),
            new VarInsnNode(ALOAD, 1),
            Code.hook(TableKeys.class, "lookingUp", VOID_TYPE, OBJECT, OBJECT)));
  }

  private static Set<String> keptHashesOf(OwnCode code, Outline outline) {
    Set<String> read = code.fieldsIn(code.stepsFrom(OwnCode::isHashCode), GETFIELD);
    return outline.sharedFields().stream()
        .filter(field -> read.contains(field.name))
        .filter(field -> Set.of("I", "J", "Ljava/lang/Integer;").contains(field.desc))
        .map(field -> field.name)
        .collect(Collectors.toSet());
  }

  private static boolean writesAny(OwnCode code, MethodNode method, Set<String> fields) {
    return !Collections.disjoint(fields, code.fieldsIn(OwnCode.stepsOf(method), PUTFIELD));
  }

  private static boolean constructs(MethodNode method, ClassNode node) {
    return OwnCode.stepsOf(method)
        .anyMatch(
            step ->
                step instanceof MethodInsnNode call
                    && call.name.equals("<init>")
                    && call.owner.equals(node.name));
  }

  private static boolean hasThis(MethodNode method) {
    return (method.access & ACC_STATIC) == 0 && !method.name.equals("<init>");
  }

  private static void weaveTable(MethodNode method) {
    beforeHashing(
        method,
        self ->
            Code.listOf(
                new InsnNode(DUP),
                self,
                Code.hook(KeptHashes.class, "placing", VOID_TYPE, OBJECT, OBJECT)));
  }

  private static void weaveKey(ClassNode node, MethodNode method) {
    Type keyClass = Type.getType(Class.class);
    for (AbstractInsnNode site :
        OwnCode.stepsOf(method).filter(step -> makesHasher(node, step)).toList()) {
      Type function = Type.getReturnType(((MethodInsnNode) site).desc);
      method.instructions.insert(
          site,
          Code.listOf(
              new LdcInsnNode(Type.getObjectType(node.name)),
              Code.hook(
                  KeptHashes.class,
                  "watch" + HASHERS.get(function),
                  function,
                  function,
                  keyClass)));
    }
    beforeHashing(
        method,
        self ->
            Code.listOf(
                new InsnNode(DUP),
                self,
                new LdcInsnNode(Type.getObjectType(node.name)),
                Code.hook(KeptHashes.class, "remembering", VOID_TYPE, OBJECT, OBJECT, keyClass)));
  }

  /** Tells whether a step makes a function such as {@code Object::hashCode}, to map a stream. */
  private static boolean makesHasher(ClassNode node, AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && HASHERS.containsKey(Type.getReturnType(call.desc))
        && Code.firstReal(call.getNext()) instanceof MethodInsnNode user
        && user.name.startsWith("map")
        && node.methods.stream()
            .filter(maker -> OrderWeaver.isMaker(maker) && maker.name.equals(call.name))
            .flatMap(OwnCode::stepsOf)
            .anyMatch(
                each ->
                    each instanceof InvokeDynamicInsnNode site
                        && ((Handle) site.bsmArgs[1]).getName().equals("hashCode"));
  }

  /** An object that keeps a hash of itself has that one number on every node, which is sound. */
  private static void beforeHashing(MethodNode method, Function<AbstractInsnNode, InsnList> hook) {
    boolean isStatic = (method.access & ACC_STATIC) != 0;
    Supplier<AbstractInsnNode> self = null;
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (OwnCode.isHashCall(step)
          && (isStatic || !(step.getPrevious() instanceof VarInsnNode load && load.var == 0))) {
        self = self == null ? loadsOfThis(method) : self;
        method.instructions.insertBefore(step, hook.apply(self.get()));
      }
    }
  }

  /** A shrinker's frames forget {@code this} after its last use, so then it is kept in a copy. */
  private static Supplier<AbstractInsnNode> loadsOfThis(MethodNode method) {
    if (!hasThis(method)) {
      return () -> new InsnNode(ACONST_NULL);
    } else if (Arrays.stream(method.instructions.toArray()).noneMatch(HashWeaver::forgetsThis)) {
      return () -> new VarInsnNode(ALOAD, 0);
    }
    Code.Temporary copy = Code.Temporary.everywhereIn(method);
    AbstractInsnNode firstStore = method.instructions.getFirst().getNext();
    method.instructions.insert(firstStore, Code.listOf(new VarInsnNode(ALOAD, 0), copy.store()));
    return copy::load;
  }

  private static boolean forgetsThis(AbstractInsnNode step) {
    return step instanceof FrameNode frame
        && (frame.local.isEmpty() || Opcodes.TOP.equals(frame.local.get(0)));
  }
}
