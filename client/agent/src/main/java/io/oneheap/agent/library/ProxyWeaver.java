package io.oneheap.agent.library;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Lets every exception through the dynamic proxies that stand for collections. A proxy would wrap a
 * checked one, which Kotlin or Lombok can throw from any function.
 */
public final class ProxyWeaver {
  /** A proxy is in the package of its interface that is not public. */
  public static final String PREFIX = "io/oneheap/runtime/collections/$Proxy";

  private ProxyWeaver() {}

  public static byte[] weave(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    node.methods.stream()
        .filter(method -> !method.name.equals("<clinit>"))
        .forEach(method -> method.tryCatchBlocks.clear());
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }
}
