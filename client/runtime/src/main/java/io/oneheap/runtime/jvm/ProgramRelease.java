package io.oneheap.runtime.jvm;

import java.time.ZoneId;
import java.util.Collections;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.zip.CRC32;

/** Tells apart the nodes on which the program's code may give other results. Not for programs. */
public final class ProgramRelease {
  /** The checksums of the class files that each loader has in the named packages. */
  private static final Map<ClassLoader, Set<Long>> FILES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private ProgramRelease() {}

  /**
   * Returns a hash of the program's class files, the JDK's release, the locale and the time zone.
   * There is none if the files cannot be listed.
   */
  public static OptionalInt of(Class<?> type) {
    Set<Long> files = FILES.get(type.getClassLoader());
    if (files == null) {
      Set<Long> found = new HashSet<>();
      ProgramClasses.readAll(type, classFile -> found.add(checksumOf(classFile)));
      files = found;
      FILES.put(type.getClassLoader(), files);
    }
    byte[] own = OwnCode.fileOf(type, type.getName());
    return own == null || !files.contains(checksumOf(own))
        ? OptionalInt.empty()
        : OptionalInt.of(
            Objects.hash(
                files,
                Runtime.version().feature(),
                Locale.getDefault(Locale.Category.FORMAT).toLanguageTag(),
                ZoneId.systemDefault().getId()));
  }

  private static long checksumOf(byte[] classFile) {
    CRC32 checksum = new CRC32();
    checksum.update(classFile);
    return checksum.getValue();
  }
}
