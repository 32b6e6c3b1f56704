package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ISUB;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * The elements that a JDK method uses in an array. It is lent only those, so a call on a slice of a
 * large array costs no more than the slice.
 *
 * @param bounds pushes the range's start and end
 * @param indexes the later arguments that count from the array's start
 */
record UsedRange(InsnList bounds, List<Temporary> indexes) {
  /** In any class that can be lent an array, these follow it with an offset and a length. */
  private static final Set<String> WITH_LENGTH =
      Set.of(
          "<init>",
          "append",
          "copyValueOf",
          "deflate",
          "digest",
          "doFinal",
          "get",
          "inflate",
          "insert",
          "put",
          "read",
          "readFully",
          "readNBytes",
          "sign",
          "update",
          "updateAAD",
          "valueOf",
          "verify",
          "write");

  /** These follow it with a start and an end. */
  private static final Set<String> WITH_END =
      Set.of(
          "java/util/Arrays.compare",
          "java/util/Arrays.compareUnsigned",
          "java/util/Arrays.copyOfRange",
          "java/util/Arrays.equals",
          "java/util/Arrays.fill",
          "java/util/Arrays.mismatch",
          "java/util/Arrays.parallelPrefix",
          "java/util/Arrays.parallelSort",
          "java/util/Arrays.sort",
          "java/util/Arrays.spliterator",
          "java/util/Arrays.stream",
          "java/util/HexFormat.formatHex");

  static UsedRange of(String owner, String method, List<Temporary> arguments, int at) {
    String name = owner + "." + method;
    List<Temporary> ints = intsAfter(arguments, at);
    if (ints.size() >= 2 && WITH_END.contains(name)) {
      return new UsedRange(Code.listOf(ints.get(0).load(), ints.get(1).load()), ints.subList(0, 2));
    } else if (WITH_LENGTH.contains(method)
        && (ints.size() == 2 || (ints.size() == 3 && method.equals("deflate")))) {
      return from(ints.get(0), Code.listOf(ints.get(1).load()));
    } else if (method.equals("getChars") && at == 2) {
      return from(
          ints.get(0),
          Code.listOf(arguments.get(1).load(), arguments.get(0).load(), new InsnNode(ISUB)));
    } else if (name.equals("java/util/Arrays.copyOf")) {
      return new UsedRange(Code.listOf(new LdcInsnNode(0), ints.get(0).load()), List.of());
    }
    return new UsedRange(
        Code.listOf(new LdcInsnNode(0), new LdcInsnNode(Integer.MAX_VALUE)), List.of());
  }

  private static List<Temporary> intsAfter(List<Temporary> arguments, int at) {
    return arguments.stream().skip(at + 1L).takeWhile(a -> a.type().equals(Type.INT_TYPE)).toList();
  }

  private static UsedRange from(Temporary offset, InsnList length) {
    InsnList bounds = Code.listOf(offset.load(), offset.load());
    bounds.add(length);
    bounds.add(new InsnNode(IADD));
    return new UsedRange(bounds, List.of(offset));
  }
}
