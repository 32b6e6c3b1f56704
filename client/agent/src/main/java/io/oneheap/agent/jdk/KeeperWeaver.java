package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.ArrayCallees;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.UnweavableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Guards the JDK's <i>keepers</i>: classes that hold on to an array, which may be shared later.
 * Each time that one takes a shared array from its field, a method that only reads gets a copy of
 * the contents, and any other throws. Only {@code Arrays.asList} can write to it.
 */
public final class KeeperWeaver {
  private static final String LIST = "java/util/Arrays$ArrayList";
  private static final Set<String> LIST_WRITERS = Set.of("set", "replaceAll", "sort");
  private static final String VAR_HANDLE_VIEW = "java/lang/invoke/VarHandleByteArrayAs";
  private static final String PACKET = "java/net/DatagramPacket";
  private static final List<String> BYTE_READERS =
      List.of("java/io/ByteArrayInputStream", "java/util/zip/Deflater", "java/util/zip/Inflater");
  private static final String CHAR_READER = "java/io/CharArrayReader";

  private KeeperWeaver() {}

  /** Returns the internal names of the classes that keep arrays of a type. */
  public static List<String> keepersOf(Class<?> arrayType) {
    Class<?> element = arrayType.getComponentType();
    if (!element.isPrimitive()) {
      return List.of(LIST, "java/util/Arrays$ArrayItr", "java/util/Spliterators$ArraySpliterator");
    } else if (element == boolean.class) {
      return List.of();
    }
    String name = Code.suffix(Type.getType(element));
    List<String> keepers = new ArrayList<>();
    keepers.add("java/nio/" + name + "Buffer");
    keepers.add("java/nio/Heap" + name + "Buffer");
    keepers.add("java/nio/Heap" + name + "BufferR");
    if (element == byte.class) {
      keepers.addAll(BYTE_READERS);
      keepers.add(PACKET);
      for (String view : List.of("Char", "Short", "Int", "Long", "Float", "Double")) {
        keepers.add("java/nio/ByteBufferAs" + view + "BufferB");
        keepers.add("java/nio/ByteBufferAs" + view + "BufferL");
        keepers.add(VAR_HANDLE_VIEW + view + "s$ByteBufferHandle");
      }
    } else if (element == char.class) {
      keepers.add(CHAR_READER);
    } else if (element == int.class || element == long.class || element == double.class) {
      keepers.add("java/util/Spliterators$" + name + "ArraySpliterator");
    }
    return keepers;
  }

  /** Tells whether a call gives an array to a keeper that will follow it. */
  public static boolean follows(String owner, String method) {
    return (method.equals("<init>") || method.equals("setInput"))
        && (BYTE_READERS.contains(owner) || owner.equals(CHAR_READER));
  }

  public static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      boolean mayWrite =
          ArrayCallees.refusesOnceShared(node.name)
              || (node.name.equals(LIST) && LIST_WRITERS.contains(method.name));
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof FieldInsnNode field
            && field.getOpcode() == GETFIELD
            && field.desc.startsWith("[")) {
          method.instructions.insert(field, mayWrite ? refusal(node.name) : readable(field.desc));
        } else if (node.name.startsWith(VAR_HANDLE_VIEW)
            && instruction instanceof MethodInsnNode call
            && call.name.equals("getReference")) {
          // A view takes the buffer's array through Unsafe.
          method.instructions.insert(call, refusal("java/nio/ByteBuffer"));
        }
      }
      if (mayWrite && node.name.equals(LIST)) {
        method.instructions.insert(AtomicWeaver.generate(method, code -> forward(code, method)));
      }
    }
  }

  /** Hands a write on the list of a shared array to a list that can make it. */
  private static void forward(GeneratorAdapter code, MethodNode method) {
    Type list = Type.getType(List.class);
    Label unshared = code.newLabel();
    Bridge.LIST_OF_SHARED_ARRAY.load().accept(code);
    code.loadThis();
    code.getField(Type.getObjectType(LIST), "a", Type.getType(Object[].class));
    code.invokeInterface(Type.getType(Function.class), Method.getMethod("Object apply(Object)"));
    code.dup();
    code.ifNull(unshared);
    code.checkCast(list);
    code.loadArgs();
    code.invokeInterface(list, new Method(method.name, method.desc));
    code.returnValue();
    code.mark(unshared);
    code.pop();
  }

  /**
   * Serialization finds arrays by itself, also in the JDK's collections and in libraries' fields.
   */
  public static void weaveSerialization(MethodNode writeArray) {
    // The stream must note the array's identity before it gets the copy.
    AbstractInsnNode noted =
        Arrays.stream(writeArray.instructions.toArray())
            .filter(each -> each instanceof MethodInsnNode call && call.name.equals("assign"))
            .findFirst()
            .orElseThrow(() -> new UnweavableException("writeArray assigns no handle"));
    InsnList code = readable("java/lang/Object");
    code.insert(new VarInsnNode(ALOAD, 1));
    code.add(new VarInsnNode(ASTORE, 1));
    writeArray.instructions.insert(noted, code);
  }

  private static InsnList readable(String type) {
    return Code.listOf(
        Bridge.ARRAY_TO_READ.load(),
        new InsnNode(SWAP),
        new MethodInsnNode(
            INVOKEINTERFACE,
            "java/util/function/Function",
            "apply",
            "(Ljava/lang/Object;)Ljava/lang/Object;"),
        new TypeInsnNode(CHECKCAST, type));
  }

  private static InsnList refusal(String keeper) {
    return Code.listOf(
        new InsnNode(DUP),
        Bridge.REFUSE.load(),
        new InsnNode(SWAP),
        new LdcInsnNode(
            "a "
                + keeper.replace('/', '.')
                + " that wrapped it before it was shared. Share array.clone()"),
        new MethodInsnNode(
            INVOKEINTERFACE,
            "java/util/function/BiConsumer",
            "accept",
            "(Ljava/lang/Object;Ljava/lang/Object;)V"));
  }
}
