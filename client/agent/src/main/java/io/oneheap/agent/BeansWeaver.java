package io.oneheap.agent;

import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/** Hooks the reflection that {@code java.beans} does for its callers, as if it were a library. */
final class BeansWeaver {
  static final Set<String> CLASSES =
      Set.of(
          "java/beans/Statement",
          "java/beans/EventHandler",
          "com/sun/beans/decoder/FieldElementHandler");

  private BeansWeaver() {}

  static byte[] weave(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    node.methods.forEach(ReflectionWeaver::weave);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return BootHooks.redirect(writer.toByteArray());
  }
}
