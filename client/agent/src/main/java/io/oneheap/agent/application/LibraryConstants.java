package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.V1_5;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;

/** Tells from a library's class file, unparsed, what its static initializer may make. */
public final class LibraryConstants {
  private static final List<String> VALUE_TYPES =
      List.of(
          "java/math/BigDecimal",
          "java/math/BigInteger",
          "java/net/URI",
          "java/util/UUID",
          "Ljava/math/BigDecimal;",
          "Ljava/math/BigInteger;",
          "Ljava/net/URI;",
          "Ljava/util/UUID;");

  private static final int UTF8_TAG = 1;
  private static final int CONSTANT = ACC_STATIC | ACC_FINAL;

  private LibraryConstants() {}

  /** A class that is older than Java 5 could not name itself to the hook. */
  public static boolean mayMakeValues(ClassReader reader) {
    for (int i = 1; i < reader.getItemCount(); i++) {
      int item = reader.getItem(i);
      if (item > 0
          && reader.readByte(item - 1) == UTF8_TAG
          && Survey.isAnyOf(reader, item, VALUE_TYPES)) {
        return reader.readUnsignedShort(6) >= V1_5;
      }
    }
    return false;
  }

  /** Returns the static final fields, apart from an enum's constants, which have their names. */
  public static Set<String> constantFields(ClassReader reader) {
    Set<String> names = new HashSet<>();
    int at = Survey.fieldsOf(reader) + 2;
    for (int left = reader.readUnsignedShort(at - 2); left > 0; left--) {
      int flags = reader.readUnsignedShort(at) & (CONSTANT | ACC_SYNTHETIC | ACC_ENUM);
      if (flags == CONSTANT && reader.readUnsignedShort(6) >= V1_5) {
        names.add(reader.readUTF8(at + 2, new char[reader.getMaxStringLength()]));
      }
      at = Survey.endOfMember(reader, at);
    }
    return names;
  }

  public static boolean mayBeMadeBy(ClassReader reader) {
    return !constantFields(reader).isEmpty() || mayMakeValues(reader);
  }
}
