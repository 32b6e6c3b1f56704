package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.BIPUSH;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_5;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.IINC;
import static org.objectweb.asm.Opcodes.INVOKEDYNAMIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MULTIANEWARRAY;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;
import static org.objectweb.asm.Opcodes.SIPUSH;
import static org.objectweb.asm.Opcodes.TABLESWITCH;

import io.oneheap.agent.classfile.ArrayCallees;
import io.oneheap.agent.jdk.LoaderWeaver;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the methods of a library class that could touch a shared object. Most cannot, and every
 * class of the application comes through here, so this steps over the bytecode without parsing it
 * (JVMS chapters 4 and 6). A false match only weaves more.
 */
public final class Survey {
  /** The length of each instruction, by opcode. Zero marks those that vary. */
  private static final String LENGTHS =
      "1111111111111111232332222211111111111111111111111111112222211111111111"
          + "1111111111111111111111111111111111111111111111111111111111111131111111"
          + "11111111111113333333333333333200111111333333355323113311043355";

  private static final int ALOAD_0 = 42;
  private static final int WIDE = 196;
  private static final int ENUM_VALUES_LENGTH = 10;
  private static final int METHOD_HANDLE_TAG = 15;

  /** The method uses a monitor, a lock, a clock or reflection, or it pauses. */
  public static final int HOOKED = 1;

  /** It uses an array, which matters only with {@link #GETS_ARRAY}. */
  private static final int USES_ARRAY = 2;

  /** It has an array that other code could know, unlike one that it fills for varargs. */
  private static final int GETS_ARRAY = 4;

  /** Its arrays must be woven. */
  public static final int ARRAYS = USES_ARRAY | GETS_ARRAY;

  /** It unlocks, or has a handler that may. */
  public static final int UNWINDS = 8;

  /** It runs a function that it was handed, which matters only under a monitor. */
  public static final int CALLS_BACK = 16;

  /** It locks an instance that is never shared, which matters only with {@link #CALLS_BACK}. */
  private static final int LOCKS_ITSELF = 32;

  /** It asks for the class of an object that may be a substitute. */
  public static final int ASKS_CLASS = 64;

  private static final int KNOWN = 128;

  /** It is a static initializer that may make a constant, or a decimal or the like. */
  public static final int MAKES_CONSTANTS = 256;

  /** It compares two references, which may be copies of one value. */
  public static final int COMPARES = 512;

  private static final List<String> INITIALIZER = List.of("<clinit>");

  private final byte[] classFile;
  private final ClassReader reader;
  private final char[] buffer;

  /** What each field and method in the constant pool implies, once that is {@link #KNOWN}. */
  private final byte[] members;

  private final Set<String> natives = new HashSet<>();
  private int lambdas;

  public Survey(byte[] classFile, ClassReader reader) {
    this.classFile = classFile;
    this.reader = reader;
    this.buffer = new char[reader.getMaxStringLength()];
    this.members = new byte[reader.getItemCount()];
  }

  /** Returns the class's native methods, by name and descriptor, after {@link #needsOfMethods}. */
  public Set<String> natives() {
    return natives;
  }

  /** Tells whether a class has the method through which the JVM asks a loader for a class. */
  public static boolean mayBeLoader(ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    int at = methodsOf(reader) + 2;
    for (int left = reader.readUnsignedShort(at - 2); left > 0; left--) {
      // Most names differ in length, and need no decoding.
      int name = reader.getItem(reader.readUnsignedShort(at + 2));
      if (reader.readUnsignedShort(name) == LoaderWeaver.METHOD.length()
          && reader.readUTF8(at + 2, buffer).equals(LoaderWeaver.METHOD)) {
        return true;
      }
      at = endOfMember(reader, at);
    }
    return false;
  }

  /** Tells whether a class has a native method with such a descriptor. */
  static boolean hasNative(ClassReader reader, Predicate<String> descriptors) {
    int at = methodsOf(reader) + 2;
    for (int left = reader.readUnsignedShort(at - 2); left > 0; left--) {
      if ((reader.readUnsignedShort(at) & ACC_NATIVE) != 0
          && descriptors.test(reader.readUTF8(at + 4, new char[reader.getMaxStringLength()]))) {
        return true;
      }
      at = endOfMember(reader, at);
    }
    return false;
  }

  public static int fieldsOf(ClassReader reader) {
    return reader.header + 8 + 2 * reader.readUnsignedShort(reader.header + 6);
  }

  /** Returns the offset of the count of methods. */
  private static int methodsOf(ClassReader reader) {
    int at = fieldsOf(reader) + 2;
    for (int fields = reader.readUnsignedShort(at - 2); fields > 0; fields--) {
      at = endOfMember(reader, at);
    }
    return at;
  }

  /**
   * Returns what each method needs, in their order: any of {@link #HOOKED}, {@link #ASKS_CLASS},
   * {@link #ARRAYS}, {@link #UNWINDS}, {@link #MAKES_CONSTANTS} and {@link #COMPARES}.
   */
  public int[] needsOfMethods() {
    int at = methodsOf(reader);
    int methods = u2(at);
    at += 2;
    for (int i = 0, method = at; i < methods; i++, method = endOfMember(reader, method)) {
      if ((u2(method) & ACC_NATIVE) != 0) {
        natives.add(text(method + 2) + text(method + 4));
      }
    }
    lambdas = hasHookedMethodReference() ? HOOKED : 0;
    int[] needs = new int[methods];
    for (int i = 0; i < methods; i++) {
      int found = ofMethod(at) | ((u2(at) & ACC_SYNCHRONIZED) != 0 ? LOCKS_ITSELF : 0);
      boolean callsBackLocked = (found & CALLS_BACK) != 0 && (found & LOCKS_ITSELF) != 0;
      found = callsBackLocked ? found | HOOKED : found & ~(CALLS_BACK | LOCKS_ITSELF);
      if (isAnyOf(reader, reader.getItem(u2(at + 2)), INITIALIZER)
          && LibraryConstants.mayBeMadeBy(reader)) {
        found |= MAKES_CONSTANTS;
      }
      needs[i] = (found & ARRAYS) == ARRAYS ? found : found & ~ARRAYS;
      at = endOfMember(reader, at);
    }
    return needs;
  }

  public static int endOfMember(ClassReader reader, int member) {
    int at = member + 8;
    for (int left = reader.readUnsignedShort(member + 6); left > 0; left--) {
      at += 6 + reader.readInt(at + 2);
    }
    return at;
  }

  private int ofMethod(int method) {
    int at = method + 8;
    for (int left = u2(method + 6); left > 0; left--) {
      if (text(at).equals("Code")) {
        int length = reader.readInt(at + 10);
        int found =
            ofCode(at + 14, length, (u2(method) & ACC_STATIC) != 0) | ofHandlers(at + 14 + length);
        return (found & ARRAYS) == USES_ARRAY && ArrayCallees.takesArray(text(method + 4))
            ? found | GETS_ARRAY
            : found;
      }
      at += 6 + reader.readInt(at + 2);
    }
    return 0;
  }

  private int ofHandlers(int table) {
    for (int i = 0; i < u2(table); i++) {
      if (UnwindingWeaver.catchesAll(reader.readClass(table + 8 + 8 * i, buffer))) {
        return UNWINDS;
      }
    }
    return 0;
  }

  private int ofCode(int start, int length, boolean isStatic) {
    if (isEnumValues(start, length)) {
      return 0;
    }
    int found = 0;
    int fills = 0; // The stores that initialisers of new arrays have yet to make.
    long recent = 0; // The last opcodes, a byte each.
    for (int at = start; at < start + length; at += lengthAt(at, start)) {
      int opcode = classFile[at] & 0xFF;
      recent = recent << 8 | opcode;
      if (opcode >= GETSTATIC && opcode <= INVOKEINTERFACE) {
        int needs = opcode == PUTSTATIC || opcode == PUTFIELD ? 0 : ofMember(u2(at + 1));
        found |= needs == ASKS_CLASS && !isStatic && isCalledOnThis(recent) ? 0 : needs;
      } else if (opcode >= IALOAD && opcode <= SALOAD) {
        found |= USES_ARRAY;
      } else if (opcode >= IASTORE && opcode <= SASTORE && fills == 0) {
        found |= USES_ARRAY;
      } else if ((opcode >= IASTORE && opcode <= SASTORE)
          || opcode == NEWARRAY
          || opcode == ANEWARRAY
          || opcode == MULTIANEWARRAY) {
        int next = at + lengthAt(at, start);
        fills += (isFilledAt(next) ? 1 : 0) - (opcode <= SASTORE ? 1 : 0);
        found |= isFilledAt(next) || isGoneAt(next) ? 0 : GETS_ARRAY;
      } else if (opcode == CHECKCAST) {
        found |= isArrayClass(u2(at + 1)) ? GETS_ARRAY : 0;
      } else if (opcode == INVOKEDYNAMIC) {
        found |= lambdas | ofResult(text(nameAndType(u2(at + 1)) + 2));
      } else if (opcode == IF_ACMPEQ || opcode == IF_ACMPNE) {
        found |= COMPARES;
      } else if (opcode == MONITORENTER) {
        found |= !isStatic && locksOwnInstance(recent) ? LOCKS_ITSELF : HOOKED;
      }
    }
    return found;
  }

  /** Matches {@code return (E[]) $VALUES.clone()}, without which most enums need no weaving. */
  private boolean isEnumValues(int start, int length) {
    return length == ENUM_VALUES_LENGTH
        && reader.readByte(start) == GETSTATIC
        && text(nameAndType(u2(start + 1))).equals("$VALUES");
  }

  /** Matches {@code synchronized (this)} where no instance is ever shared, even of a subclass. */
  private boolean locksOwnInstance(long recent) {
    // Between come a dup and an astore. A goto before would show that this is one arm of a ?:.
    return (recent >> 16 & 0xFFFF) == (ALOAD_0 << 8 | DUP)
        && (recent >> 32 & 0xFF) != GOTO
        && hasInstanceField();
  }

  /** A goto before would show that {@code this} is one arm of a ?:. */
  private static boolean isCalledOnThis(long recent) {
    return (recent >> 8 & 0xFF) == ALOAD_0 && (recent >> 16 & 0xFF) != GOTO;
  }

  private boolean hasInstanceField() {
    int at = fieldsOf(reader) + 2;
    for (int left = u2(at - 2); left > 0; left--) {
      if ((u2(at) & ACC_STATIC) == 0) {
        return true;
      }
      at = endOfMember(reader, at);
    }
    return false;
  }

  /** A new array is the method's alone while it is filled on the stack. */
  private boolean isFilledAt(int next) {
    return reader.readByte(next) == DUP && pushesIndex(reader.readByte(next + 1));
  }

  private boolean isGoneAt(int next) {
    int opcode = reader.readByte(next);
    return opcode == ARETURN
        || opcode == AASTORE
        || (opcode >= PUTSTATIC && opcode <= INVOKEDYNAMIC);
  }

  /** Tells whether an instruction is how a compiler gives the index in an array's initialiser. */
  static boolean pushesIndex(int opcode) {
    return (opcode >= ICONST_0 && opcode <= ICONST_5) || opcode == BIPUSH || opcode == SIPUSH;
  }

  private int lengthAt(int at, int start) {
    int opcode = reader.readByte(at);
    int length = LENGTHS.charAt(opcode) - '0';
    if (length > 0) {
      return length;
    } else if (opcode == WIDE) {
      return reader.readByte(at + 1) == IINC ? 6 : 4;
    }
    int table = at + 4 - (at - start) % 4;
    return opcode == TABLESWITCH
        ? table - at + 12 + 4 * (reader.readInt(table + 8) - reader.readInt(table + 4) + 1)
        : table - at + 8 + 8 * reader.readInt(table + 4);
  }

  private int ofMember(int index) {
    if (members[index] == 0) {
      members[index] = (byte) (mayMatter(index) ? ofDecodedMember(index) | KNOWN : KNOWN);
    }
    return members[index] & (KNOWN - 1);
  }

  /** Rules out most members from their bytes, since decoding is the survey's main cost. */
  private boolean mayMatter(int member) {
    int nameAndType = nameAndType(member);
    int descriptor = reader.getItem(u2(nameAndType + 2));
    for (int at = descriptor + 2, end = at + u2(descriptor); at < end; at++) {
      if (classFile[at] == '[') {
        return true;
      }
    }
    if (classFile[descriptor + 2] != '(') {
      return false;
    }
    int owner = reader.getItem(u2(reader.getItem(u2(reader.getItem(member)))));
    int name = reader.getItem(u2(nameAndType));
    return !natives.isEmpty()
        || startsWith(owner, "[")
        || startsWith(owner, "java/")
        || startsWith(owner, "sun/")
        || isAnyOf(reader, name, LockWeaver.CALLING_BACK)
        || startsWith(name, "lock")
        || startsWith(name, "try")
        || startsWith(name, "writeLock")
        || startsWith(name, "acquire")
        || startsWith(name, "release")
        || startsWith(name, "unlock")
        || startsWith(name, "wait")
        || startsWith(name, "await")
        || startsWith(name, "notify");
  }

  public static boolean isAnyOf(ClassReader reader, int utf8, List<String> texts) {
    for (String text : texts) {
      if (reader.readUnsignedShort(utf8) == text.length() && startsWith(reader, utf8, text)) {
        return true;
      }
    }
    return false;
  }

  private boolean isArrayClass(int index) {
    return startsWith(reader.getItem(u2(reader.getItem(index))), "[");
  }

  private boolean startsWith(int utf8, String prefix) {
    return startsWith(reader, utf8, prefix);
  }

  private static boolean startsWith(ClassReader reader, int utf8, String prefix) {
    int matched = 0;
    while (matched < prefix.length()
        && reader.readByte(utf8 + 2 + matched) == prefix.charAt(matched)) {
      matched++;
    }
    return matched == prefix.length();
  }

  private int ofDecodedMember(int index) {
    String name = text(nameAndType(index));
    String descriptor = text(nameAndType(index) + 2);
    // Compilers keep an enum's constants and its switch tables in arrays of their own.
    int found = name.startsWith("$") ? 0 : ofResult(descriptor);
    if (!descriptor.startsWith("(")) {
      return found;
    }
    String owner = reader.readClass(reader.getItem(index), buffer);
    boolean isNative = !natives.isEmpty() && natives.contains(name + descriptor);
    found |= LockWeaver.hooks(name, descriptor) ? HOOKED : 0;
    found |= LockWeaver.callsBack(owner, name) ? CALLS_BACK : 0;
    return found | ofCall(owner, name, descriptor) | (isNative ? ARRAYS : 0);
  }

  private static int ofResult(String descriptor) {
    return descriptor.charAt(descriptor.lastIndexOf(')') + 1) == '[' ? GETS_ARRAY : 0;
  }

  private int ofCall(String owner, String name, String descriptor) {
    if (owner.startsWith("[")) {
      return USES_ARRAY;
    } else if (UnwindingWeaver.isUnlock(name, descriptor)) {
      return UNWINDS;
    }
    int arrays = ArrayCallees.mayBeUnwoven(owner, name, descriptor) ? USES_ARRAY : 0;
    if ((name.equals("clone") && owner.equals("java/lang/Object"))
        || ArrayCallees.returnsKeptArray(owner, name)
        || ArrayCallees.rewritesList(owner, name)
        || ArrayCallees.takesArrayAsObject(owner, name, descriptor)) {
      arrays = ARRAYS;
    }
    // Object's own methods and waits are the only ones that are hooked whatever their owner.
    if (owner.startsWith("java/")
        || owner.startsWith("sun/")
        || name.equals("wait")
        || name.startsWith("await")
        || name.startsWith("notify")) {
      MethodInsnNode virtual = new MethodInsnNode(INVOKEVIRTUAL, owner, name, descriptor);
      if (NameWeaver.asksClass(virtual)) {
        return ASKS_CLASS;
      } else if (PauseWeaver.pauses(owner, name, descriptor)
          || ReflectionWeaver.hooks(virtual)
          || ListingWeaver.hooks(virtual)
          || ClockWeaver.hooks(virtual)
          || OutsideWeaver.hooksInLibrary(virtual)
          || IdentityHashWeaver.isSystems(virtual)
          || NameWeaver.asksName(reader.getClassName(), virtual)
          || MonitorWeaver.hooks(virtual)
          || MonitorWeaver.hooks(new MethodInsnNode(INVOKESTATIC, owner, name, descriptor))) {
        return HOOKED | arrays;
      }
    }
    return arrays;
  }

  private boolean hasHookedMethodReference() {
    for (int i = 1; i < members.length; i++) {
      int item = reader.getItem(i);
      if (item > 0 && reader.readByte(item - 1) == METHOD_HANDLE_TAG) {
        int target = u2(item + 1);
        boolean isBootstrap = text(nameAndType(target) + 2).startsWith("(Ljava/lang/invoke/");
        if (!isBootstrap && (ofMember(target) & (HOOKED | USES_ARRAY)) != 0) {
          return true;
        }
      }
    }
    return false;
  }

  private int nameAndType(int member) {
    return reader.getItem(u2(reader.getItem(member) + 2));
  }

  private String text(int at) {
    return reader.readUTF8(at, buffer);
  }

  private int u2(int at) {
    return reader.readUnsignedShort(at);
  }
}
