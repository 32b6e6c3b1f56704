package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.V1_7;

import io.oneheap.UnshareableException;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.agent.classfile.Reach;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.agent.shipping.ExposureWeaver;
import io.oneheap.agent.shipping.ShippingWeaver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Runs the passes over one class. Each pass keeps the stack map frames right by itself, because
 * computing them anew would load classes.
 */
public final class ClassWeaver {
  public static final String TOO_LARGE =
      "it would pass the JVM's limit of 64 KB of code. Split it into smaller methods";

  private final Hierarchy hierarchy;
  private final Outline outline;

  /** Why a method cannot be woven, by its name and descriptor. */
  private final Map<String, String> refusals = new HashMap<>();

  /** The methods that fit only without offers, single guards and {@link ChangeWeaver}'s hooks. */
  private final Set<String> tooLargeToShip = new HashSet<>();

  /** Null outside the named packages. */
  private @Nullable ShippingWeaver shipping;

  private NamedStatements statements = NamedStatements.NONE;

  public ClassWeaver(Hierarchy hierarchy, Outline outline) {
    this.hierarchy = hierarchy;
    this.outline = outline;
  }

  public byte[] weave(byte[] classFile) {
    while (true) {
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      rewrite(new ClassReader(classFile)).accept(writer);
      try {
        return writer.toByteArray();
      } catch (MethodTooLargeException e) {
        String method = e.getMethodName() + e.getDescriptor();
        if (!tooLargeToShip.add(method)) {
          refusals.put(method, TOO_LARGE);
        }
      }
    }
  }

  private ClassNode rewrite(ClassReader reader) {
    ClassNode node = new ClassNode();
    SerializationWeaver serialization = new SerializationWeaver(hierarchy, outline);
    reader.accept(
        hierarchy.keepsMembers() ? node : serialization.keepingVersionUid(node),
        ClassReader.EXPAND_FRAMES);
    if (outline.reach() == Reach.INSTANCES) {
      statements = NamedStatements.in(node);
      OrderWeaver.weave(node);
      HashWeaver.weave(node, outline, hierarchy);
      shipping = new ShippingWeaver(node, hierarchy, tooLargeToShip);
    }
    MethodReferences.expose(node, hierarchy, shipping == null ? any -> false : shipping::guards);
    BlindFunctionWeaver.weave(node);
    if (shipping != null) {
      shipping.outlineBlocks();
    }
    List.copyOf(node.methods).forEach(method -> weaveOrRefuse(reader, node, method));
    if (shipping != null && !hierarchy.keepsMembers()) {
      QueueWeaver.weave(node);
      shipping.addBodyMakers();
    }
    if (outline.shareable()) {
      new Accessors(hierarchy, outline).addTo(node);
      IdentityHashWeaver.addHashCode(node, hierarchy);
      serialization.addWriteReplace(node);
      QuartzWeaver.weave(node);
    }
    return node;
  }

  private void weaveOrRefuse(ClassReader reader, ClassNode node, MethodNode method) {
    if (method.instructions.size() == 0) {
      DelegatedMarks.warnIfBodiless(node, method);
      return;
    }
    String refusal = refusals.get(method.name + method.desc);
    if (refusal != null) {
      refuse(node, method, refusal);
      return;
    }
    try {
      int access = method.access;
      boolean delegated = !hierarchy.keepsMembers() && DelegatedMarks.check(method);
      boolean readsOneMoment = CallWeaver.isNeeded(outline, method);
      var variadic = ChangeWeaver.variadicCallsIn(method);
      BufferWeaver.weave(method);
      NumberWeaver.weave(method);
      SwapWeaver.weave(method);
      PauseWeaver.weaveApplication(method, hierarchy);
      SignalWeaver.weave(method, hierarchy);
      SynchronizingWeaver.weave(node, method, hierarchy);
      weaveCode(node, method);
      if (outline.reach() != Reach.INSTANCES && method.name.equals("<clinit>")) {
        ConstantWeaver.weaveLibrary(reader, method);
      }
      ReflectionWeaver.weave(method);
      ListingWeaver.weave(reader, method);
      NameWeaver.weave(node.name, method);
      ClockWeaver.weave(method);
      if (shipping != null) {
        OutsideWeaver.weaveProgram(method, hierarchy, shipping.hasRoom(method));
      } else {
        OutsideWeaver.weaveLibrary(method);
      }
      if (!tooLargeToShip.contains(method.name + method.desc)) {
        ChangeWeaver.weave(node, method, variadic, hierarchy);
      }
      if (readsOneMoment) {
        CallWeaver.weave(outline, method);
      }
      LockWeaver.weave(method, (access & ACC_STATIC) != 0 && (access & ACC_SYNCHRONIZED) != 0);
      if (shipping != null) {
        shipping.finish(method, access, delegated);
      }
      NativeWeaver.weaveReturns(method);
      if (shipping != null && shipping.hasRoom(method)) {
        IndexedArrayWeaver.weave(node.name, method, hierarchy);
      }
    } catch (UnweavableException e) {
      refuse(node, method, String.valueOf(e.getMessage()));
    }
  }

  private void weaveCode(ClassNode node, MethodNode method) {
    boolean hasFrames = (node.version & 0xFFFF) >= V1_7;
    StackTypes stacks = hasFrames ? new StackTypes(node.name, method) : new StackTypes();
    var stringCopies = ComparisonWeaver.stringCopiesIn(method);
    if (shipping != null) {
      shipping.guard(method);
    } else {
      ShippingWeaver.guardOutsider(node, method, hierarchy);
      ExposureWeaver.weaveLocks(method);
    }
    ArrayWeaver.weave(method, stacks, hierarchy);
    if (!hasFrames) {
      Guards.guardElements(method, node.name.replace('/', '.') + "." + method.name);
    }
    FieldWeaver.weave(method, stacks, hierarchy);
    FieldWeaver.weaveClones(method, hierarchy);
    UnwindingWeaver.weave(method);
    boolean isWatched = shipping != null && shipping.hasRoom(method);
    if (hierarchy.keepsMembers()) {
      MonitorWeaver.weaveBlocks(method, isWatched);
    } else {
      MonitorWeaver.weave(method, isWatched, statements);
    }
    CollectionWeaver.weave(method);
    IdentityHashWeaver.weave(method, hierarchy);
    if (outline.reach() == Reach.INSTANCES && method.name.equals("<clinit>")) {
      ConstantWeaver.weave(outline, method);
    }
    ComparisonWeaver.weave(method, stringCopies);
  }

  /** Replaces a method's body with a throw, and so leaves the rest of its class usable. */
  public static void refuse(ClassNode node, MethodNode method, String reason) {
    method.instructions.clear();
    method.tryCatchBlocks.clear();
    method.localVariables = null;
    method.visibleLocalVariableAnnotations = null;
    method.invisibleLocalVariableAnnotations = null;
    String where = node.name.replace('/', '.') + "." + method.name;
    new GeneratorAdapter(method, method.access, method.name, method.desc)
        .throwException(
            Type.getType(UnshareableException.class),
            "OneHeap cannot weave " + where + ": " + reason + ".");
  }
}
