package io.oneheap.agent;

import static io.oneheap.agent.classfile.Code.OBJECT;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.collections.CollectionHooks;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Has Jackson and Gson fill an application's objects with collections that can be shared. Only the
 * few classes that create those change, so other libraries keep the JDK's own and their speed.
 */
final class CollectionMakers {
  private static final List<String> LIBRARIES =
      List.of("com/fasterxml/jackson/databind/", "tools/jackson/databind/", "com/google/gson/");

  /** This one's method handles are all constructors. */
  private static final String CONSTRUCTOR = "AnnotatedConstructor";

  private static final Set<String> CLASSES =
      Set.of(
          CONSTRUCTOR,
          "JDKValueInstantiators",
          "UntypedObjectDeserializer",
          "UntypedObjectDeserializerNR",
          "EnumMapDeserializer",
          "ConstructorConstructor",
          "ObjectTypeAdapter");

  private CollectionMakers() {}

  static boolean contain(String name) {
    for (int i = 0; i < LIBRARIES.size(); i++) {
      if (name.startsWith(LIBRARIES.get(i))) {
        int end = name.indexOf('$');
        return CLASSES.contains(
            name.substring(name.lastIndexOf('/') + 1, end < 0 ? name.length() : end));
      }
    }
    return false;
  }

  /** Comes before the cache of woven libraries, since it also defines the substitutes. */
  static byte[] weave(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    for (MethodNode method : node.methods) {
      CollectionWeaver.weave(method);
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step instanceof MethodInsnNode call && constructs(node, call)) {
          method.instructions.insert(
              call, Code.hook(CollectionHooks.class, "constructed", OBJECT, OBJECT));
        }
      }
    }
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static boolean constructs(ClassNode node, MethodInsnNode call) {
    return call.desc.endsWith(")" + OBJECT.getDescriptor())
        && (call.owner.equals("java/lang/reflect/Constructor")
            || (call.owner.equals("java/lang/invoke/MethodHandle")
                && node.name.endsWith(CONSTRUCTOR)));
  }
}
