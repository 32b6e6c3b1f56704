package io.oneheap.runtime.jvm;

import java.util.Set;
import java.util.regex.Pattern;

/** Sorts the calls that leave the named packages, by what a named monitor must do before them. */
public final class OutsideCalls {
  private static final Pattern JDBC =
      Pattern.compile(
          "java/sql/(Connection\\.(createStatement|prepare.*)|(Prepared|Callable)?Statement\\.execute.*)");

  private static final Pattern TAKES_FILE =
      Pattern.compile("\\(.*Ljava/(io/File|nio/file/Path);.*\\).*");

  /** Their constructors open the file whose name they are given. */
  private static final Set<String> OPENING =
      Set.of(
          "java/io/FileInputStream",
          "java/io/FileOutputStream",
          "java/io/FileReader",
          "java/io/FileWriter",
          "java/io/PrintStream",
          "java/io/PrintWriter",
          "java/util/Formatter",
          "java/util/jar/JarFile",
          "java/util/zip/ZipFile");

  /** The methods of {@code File} that only work on its name. */
  private static final Pattern ONLY_NAME =
      Pattern.compile("<init>|equals|hashCode|compareTo|isAbsolute|(get|to)[A-Z].*");

  private static final Pattern CLOCKS =
      Pattern.compile(
          "java/lang/System\\.(currentTimeMillis|nanoTime).*"
              + "|java/time/(.*\\.(now|dateNow)|(Clock|InstantSource)\\.(instant|millis))\\(.*"
              + "|java/util/(Date\\.<init>\\(\\)|GregorianCalendar\\.<init>|Calendar\\.getInstance).*");

  /** The packages whose code only computes, or waits for another thread with no lock. */
  private static final Pattern COMPUTING =
      Pattern.compile(
          "java/io/File|(\\[|java/(lang|math|nio|text|time|util)/|kotlin/(?!io/|time/|system/)).*");

  /** The exceptions to that. */
  private static final Pattern LOCKING =
      Pattern.compile(
          "java/(lang/(System\\$Logger|StringBuffer|reflect/Method|invoke/MethodHandle)"
              + "|util/(logging/.*|Hashtable|Vector|Stack|concurrent/(Semaphore|locks/.*Lock)))");

  private OutsideCalls() {}

  /** Tells whether a call makes or runs a statement of a database. */
  public static boolean usesDatabase(String owner, String name) {
    return owner.startsWith("java/sql/") && JDBC.matcher(owner + "." + name).matches();
  }

  /** Tells whether a call opens a file or looks at one. An open stream is its node's own. */
  public static boolean usesFile(String owner, String name, String descriptor) {
    return switch (owner) {
      case "java/io/File" -> !ONLY_NAME.matcher(name).matches();
      case "java/io/RandomAccessFile", "java/nio/file/Files" -> true;
      case "java/nio/file/Path" -> false;
      default ->
          TAKES_FILE.matcher(descriptor).matches()
              || (OPENING.contains(owner)
                  && name.equals("<init>")
                  && descriptor.startsWith("(Ljava/lang/String;"));
    };
  }

  public static boolean readsClock(String owner, String name, String descriptor) {
    return CLOCKS.matcher(owner + "." + name + descriptor).matches();
  }

  /** Tells whether a call may take a lock or read a clock. Any library's may. */
  public static boolean mayLockOrReadClock(String owner, String name, String descriptor) {
    if ((owner.startsWith(Packages.API) && Packages.isReserved(owner))
        || name.startsWith("unlock")) {
      return false;
    }
    return !COMPUTING.matcher(owner).matches()
        || LOCKING.matcher(owner).matches()
        || readsClock(owner, name, descriptor);
  }

  /** Tells whether a class is of OneHeap's interface for programs. */
  static boolean isHeaps(String owner) {
    return owner.startsWith(Packages.API) && owner.indexOf('/', Packages.API.length()) < 0;
  }
}
