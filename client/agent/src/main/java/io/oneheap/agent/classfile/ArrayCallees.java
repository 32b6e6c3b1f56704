package io.oneheap.agent.classfile;

import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Knows the JDK methods that are done with an array argument when they return. Only those can be
 * lent a copy of a shared array: one that keeps it, like {@code ByteBuffer.wrap}, would go on to
 * read and write the copy.
 */
public final class ArrayCallees {
  private static final String VAR_HANDLE = "java/lang/invoke/VarHandle";
  private static final String UNSAFE = "sun/misc/Unsafe";
  private static final Set<String> CLASSES =
      Set.of(
          "java/lang/Character",
          "java/lang/String",
          "java/lang/StringBuffer",
          "java/lang/StringBuilder",
          "java/math/BigDecimal",
          "java/math/BigInteger",
          "java/nio/file/Files",
          "java/nio/file/Path",
          "java/nio/file/Paths",
          "java/security/MessageDigest",
          "java/security/Signature",
          "java/text/MessageFormat",
          "java/util/Arrays",
          "java/util/Base64$Decoder",
          "java/util/Base64$Encoder",
          "java/util/BitSet",
          "java/util/Collections",
          "java/util/EnumSet",
          "java/util/HexFormat",
          "java/util/Objects",
          "java/util/UUID",
          "javax/crypto/Cipher",
          "javax/crypto/Mac",
          "javax/crypto/spec/IvParameterSpec",
          "javax/crypto/spec/SecretKeySpec");

  private static final Set<String> METHODS =
      Set.of(
          "append",
          "deflate",
          "format",
          "get",
          "inflate",
          "nextBytes",
          "of",
          "ofEntries",
          "print",
          "printf",
          "println",
          "put",
          "read",
          "readFully",
          "readNBytes",
          "toArray",
          "update",
          "write",
          "writeBytes");

  /** Those that may throw when they have changed part of an array. */
  private static final Set<String> STOPPING_HALFWAY =
      Set.of(
          "decode",
          "doFinal",
          "encode",
          "inflate",
          "nextBytes",
          "parallelPrefix",
          "parallelSetAll",
          "parallelSort",
          "read",
          "readFully",
          "readNBytes",
          "sort",
          "toArray",
          "update");

  private static final List<String> COPYING_PACKAGES =
      List.of("java/lang/", "java/security/spec/", "java/util/concurrent/", "javax/crypto/");

  private ArrayCallees() {}

  /** Tells whether a callee might read the elements of an array that it takes as an object. */
  public static boolean mayLookInside(String owner, String method) {
    return !(owner.startsWith("java/lang/") || owner.startsWith("java/util/"))
        || method.equals("deepEquals")
        || copiesElements(owner, method);
  }

  /** These take an array of any primitive as an object, to copy from it or to it. */
  private static boolean copiesElements(String owner, String method) {
    return (owner.equals("java/lang/foreign/MemorySegment") && method.equals("copy"))
        || (owner.startsWith("java/awt/image/") && method.endsWith("DataElements"));
  }

  /** Tells whether a call rewrites the list that is its first operand, past the list's own set. */
  public static boolean rewritesList(String owner, String method) {
    return (owner.equals("java/util/List")
            && (method.equals("sort") || method.equals("replaceAll")))
        || (owner.equals("java/util/Collections") && method.equals("sort"));
  }

  /** Tells whether a call fills an array that a function of its caller's gives it. */
  public static boolean takesGenerator(String method, String descriptor) {
    return method.equals("toArray")
        && descriptor.equals("(Ljava/util/function/IntFunction;)[Ljava/lang/Object;");
  }

  /** Tells whether a JDK method is made for arrays, though its parameter is an {@code Object}. */
  public static boolean takesArrayAsObject(String owner, String method, String descriptor) {
    return switch (method) {
      case "arraycopy", "deepEquals", "writeObject", "writeUnshared" -> owner.startsWith("java/");
      case "format", "formatToCharacterIterator" ->
          owner.equals("java/text/Format") || owner.equals("java/text/MessageFormat");
      default ->
          owner.equals(UNSAFE)
              || indexesObject(owner, descriptor)
              || copiesElements(owner, method)
              || takesGenerator(method, descriptor);
    };
  }

  /**
   * Tells, without reading the owner's class file, whether a call could take an array to code that
   * is not woven: the JDK's, a native method, or what a stream or collection inherits from the JDK.
   */
  public static boolean mayBeUnwoven(String owner, String method, String descriptor) {
    if (!takesArray(descriptor)) {
      return false;
    } else if (method.equals("<init>")) {
      return Reach.isNeverWoven(owner); // A constructor is never inherited or native.
    }
    for (int at = descriptor.indexOf('['); at >= 0; at = descriptor.indexOf('[', at + 1)) {
      if ("L[".indexOf(descriptor.charAt(at + 1)) < 0 && at < descriptor.lastIndexOf(')')) {
        return true;
      }
    }
    return method.equals("toArray") || Reach.isNeverWoven(owner);
  }

  public static boolean takesArray(String descriptor) {
    return descriptor.lastIndexOf('[', descriptor.lastIndexOf(')')) >= 0;
  }

  /** Tells whether a call's first argument, if it is an array, is where a VarHandle will work. */
  public static boolean indexesObject(String owner, String descriptor) {
    return owner.equals(VAR_HANDLE) && descriptor.startsWith("(Ljava/lang/Object;I");
  }

  /** Tells whether a method may write to an array that it takes as an object. */
  public static boolean mayWriteInside(String owner, String method, int parameter) {
    if (copiesElements(owner, method)) {
      return parameter > 0 && !method.startsWith("set");
    }
    return owner.equals(UNSAFE) && !method.startsWith("get");
  }

  /** Tells whether a class's instances throw once their array is shared. */
  public static boolean refusesOnceShared(String owner) {
    return owner.startsWith("java/nio/") || owner.equals("java/net/DatagramPacket");
  }

  /** Tells whether a JDK method may keep an array in an object that has no guard for that. */
  public static boolean mayKeepUnguarded(MethodInsnNode call, String declarer) {
    if (copiesElements(declarer, call.name)) {
      return false;
    } else if (declarer.startsWith("java/awt/") || declarer.contains("/foreign/")) {
      return true;
    }
    boolean stores = call.name.equals("<init>") || (call.name.startsWith("set") && !call.itf);
    return stores
        && declarer.startsWith("java")
        && !refusesOnceShared(declarer)
        && COPYING_PACKAGES.stream().noneMatch(declarer::startsWith);
  }

  /** Tells whether a JDK method returns an array that its object goes on using, unguarded. */
  public static boolean returnsKeptArray(String owner, String method) {
    return owner.startsWith("java/awt/image/DataBuffer") && method.equals("getData");
  }

  public static boolean letsGo(String owner, String method) {
    return CLASSES.contains(owner) || (owner.startsWith("java/") && METHODS.contains(method));
  }

  /** Tells whether a program's method may run in place of one that {@link #letsGo}. */
  public static boolean mayBeOverridden(String owner, String method) {
    return METHODS.contains(method) && !CLASSES.contains(owner) && !refusesOnceShared(owner);
  }

  public static boolean mayStopHalfway(String method) {
    return STOPPING_HALFWAY.contains(method);
  }
}
