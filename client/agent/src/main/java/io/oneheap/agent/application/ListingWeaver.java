package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.CHECKCAST;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Listings;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Passes the lists of a class's interfaces, members and annotations through {@link Listings}. */
public final class ListingWeaver {
  private static final Type LIST = Type.getType(Object[].class);
  private static final Set<String> OWNERS =
      Set.of("java/lang/Class", "java/lang/reflect/AnnotatedElement");

  private static final int STRING_TAG = 8;
  private static final Set<String> SERIAL = Set.of(Listings.VERSION, Listings.REPLACE);

  private ListingWeaver() {}

  static boolean hooks(MethodInsnNode call) {
    return OWNERS.contains(call.owner) && Listings.METHODS.contains(call.name);
  }

  /** Byte Buddy redefines a loaded class from what reflection says, so it needs the truth. */
  static boolean redefinesClasses(String caller) {
    return caller.contains("bytebuddy/");
  }

  /** Tells whether a class has the name of a member that serializers look for, as a string. */
  private static boolean isSerializer(ClassReader caller) {
    char[] buffer = new char[caller.getMaxStringLength()];
    for (int i = 1; i < caller.getItemCount(); i++) {
      int item = caller.getItem(i);
      if (item > 0
          && caller.readByte(item - 1) == STRING_TAG
          && SERIAL.contains(caller.readUTF8(item, buffer))) {
        return true;
      }
    }
    return false;
  }

  public static void weave(ClassReader caller, MethodNode method) {
    if (redefinesClasses(caller.getClassName())) {
      return;
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && hooks(call)) {
        method.instructions.insert(
            call,
            Code.listOf(
                new LdcInsnNode(call.name),
                Code.hook(
                    Listings.class,
                    isSerializer(caller) ? "forSerializer" : "asWritten",
                    LIST,
                    LIST,
                    Type.getType(String.class)),
                new TypeInsnNode(CHECKCAST, Type.getReturnType(call.desc).getInternalName())));
      }
    }
  }
}
