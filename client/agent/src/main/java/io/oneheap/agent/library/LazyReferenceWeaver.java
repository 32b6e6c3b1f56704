package io.oneheap.agent.library;

import io.oneheap.runtime.spi.Shareable;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Keeps the runtime from loading Hibernate's lazy references. Such a proxy overrides every method
 * of its entity, even those that the agent has added, and loads the row to pass the call on.
 */
public final class LazyReferenceWeaver {
  private static final String PROXY = "org/hibernate/proxy/HibernateProxy";

  private LazyReferenceWeaver() {}

  /** Takes those overrides out. Returns the same array for any other class. */
  public static byte[] weave(ClassReader original, byte[] classFile) {
    if (!List.of(original.getInterfaces()).contains(PROXY)) {
      return classFile;
    }
    Set<String> added =
        Stream.of(Shareable.class.getMethods()).map(Method::getName).collect(Collectors.toSet());
    ClassNode proxy = new ClassNode();
    original.accept(proxy, ClassReader.SKIP_CODE);
    if (proxy.methods.stream().noneMatch(method -> added.contains(method.name))) {
      return classFile; // Its entity is outside the agent's packages.
    }
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    node.methods.removeIf(method -> added.contains(method.name));
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }
}
