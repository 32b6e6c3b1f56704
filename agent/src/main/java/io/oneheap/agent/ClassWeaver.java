package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.V1_7;

import io.oneheap.UnshareableException;
import java.util.HashMap;
import java.util.Map;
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
final class ClassWeaver {
  private final Hierarchy hierarchy;
  private final Outline outline;
  private final Reach reach;

  /** Why a method cannot be woven, by its name and descriptor. */
  private final Map<String, String> refusals = new HashMap<>();

  ClassWeaver(Hierarchy hierarchy, Outline outline, Reach reach) {
    this.hierarchy = hierarchy;
    this.outline = outline;
    this.reach = reach;
  }

  byte[] weave(byte[] classFile) {
    while (true) {
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      rewrite(new ClassReader(classFile)).accept(writer);
      try {
        return writer.toByteArray();
      } catch (MethodTooLargeException e) {
        refusals.put(
            e.getMethodName() + e.getDescriptor(),
            "it would pass the JVM's limit of 64 KB of code. Split it into smaller methods");
      }
    }
  }

  private ClassNode rewrite(ClassReader reader) {
    ClassNode node = new ClassNode();
    if (!reach.includes(Reach.CODE)) {
      reader.accept(node, 0);
      node.methods.forEach(method -> weaveOrRefuse(node, method));
      return node;
    }
    SerializationWeaver serialization = new SerializationWeaver(hierarchy, outline);
    reader.accept(serialization.keepingVersionUid(node), ClassReader.EXPAND_FRAMES);
    MethodReferences.expose(node, hierarchy);
    node.methods.forEach(method -> weaveOrRefuse(node, method));
    if (outline.shareable()) {
      new Accessors(hierarchy, outline).addTo(node);
      serialization.addWriteReplace(node);
    }
    return node;
  }

  private void weaveOrRefuse(ClassNode node, MethodNode method) {
    if (method.instructions.size() == 0) {
      return;
    }
    String refusal = refusals.get(method.name + method.desc);
    if (refusal != null) {
      refuse(method, refusal);
      return;
    }
    try {
      if (reach.includes(Reach.CODE)) {
        weaveCode(node, method);
      }
      ReflectionWeaver.weave(method);
    } catch (UnweavableException e) {
      refuse(method, String.valueOf(e.getMessage()));
    }
  }

  private void weaveCode(ClassNode node, MethodNode method) {
    if ((node.version & 0xFFFF) < V1_7) {
      throw new UnweavableException("its class file is older than Java 7's. Recompile it");
    }
    StackTypes stacks = new StackTypes(node.name, method);
    ArrayWeaver.weave(method, stacks, hierarchy);
    FieldWeaver.weave(method, stacks, hierarchy);
    MonitorWeaver.weave(method);
    CollectionWeaver.weave(method);
  }

  /** Replaces a method's body with a throw, and so leaves the rest of its class usable. */
  private void refuse(MethodNode method, String reason) {
    method.instructions.clear();
    method.tryCatchBlocks.clear();
    method.localVariables = null;
    method.visibleLocalVariableAnnotations = null;
    method.invisibleLocalVariableAnnotations = null;
    String where = outline.name().replace('/', '.') + "." + method.name;
    new GeneratorAdapter(method, method.access, method.name, method.desc)
        .throwException(
            Type.getType(UnshareableException.class),
            "OneHeap cannot weave " + where + ": " + reason + ".");
  }
}
