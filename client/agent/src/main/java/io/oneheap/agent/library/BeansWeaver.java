package io.oneheap.agent.library;

import io.oneheap.agent.application.NameWeaver;
import io.oneheap.agent.application.ReflectionWeaver;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Hooks the reflection that {@code java.beans} and the linker of scripts do for their callers, as
 * if they were libraries.
 */
public final class BeansWeaver {
  public static final Set<String> CLASSES =
      Set.of(
          "java/beans/Statement",
          "java/beans/EventHandler",
          "java/beans/XMLEncoder",
          "jdk/dynalink/beans/BeanLinker",
          "jdk/dynalink/linker/support/Lookup",
          "com/sun/beans/decoder/FieldElementHandler");

  private BeansWeaver() {}

  public static byte[] weave(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    node.methods.forEach(ReflectionWeaver::weave);
    node.methods.forEach(method -> NameWeaver.weave(node.name, method));
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return BootHooks.redirect(writer.toByteArray());
  }
}
