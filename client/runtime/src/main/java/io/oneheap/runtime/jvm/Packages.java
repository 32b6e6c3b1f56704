package io.oneheap.runtime.jvm;

import io.oneheap.HeapSetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The packages, with their subpackages, whose classes can be shared. Class names here are in the
 * JVM's form, with slashes.
 */
public final class Packages {
  /** What the binary name of each of the runtime's classes starts with. */
  public static final String RUNTIME_PREFIX = "io.oneheap.runtime.";

  private static final String OPTION = "packages=";
  private static final String IDENTIFIER =
      "\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*";
  private static final Pattern NAME = Pattern.compile(IDENTIFIER + "(\\." + IDENTIFIER + ")*");
  private static final List<String> JDK = List.of("java/", "jdk/", "sun/");

  public static final String API = "io/oneheap/";

  /** The packages of the agent's jar, with their subpackages. It has the API's too. */
  public static final List<String> INTERNAL =
      List.of(
          API + "agent/",
          API + "node/",
          API + "protocol/",
          API + "runtime/",
          API + "settings/",
          API + "shaded/",
          API + "transport/");

  /** The Spring starter's shared classes. Their fields are private, so no mention matters. */
  public static final String WEB_SESSIONS = API + "spring/stored/";

  /** The runtime's own shared classes, which are woven as a program's are. The same goes. */
  public static final String STORED = API + "runtime/stored/";

  private final List<String> prefixes;

  private Packages(List<String> prefixes) {
    this.prefixes = List.copyOf(prefixes);
  }

  /** Parses what follows the agent's jar on the command line. */
  public static Packages fromAgentOptions(@Nullable String options) {
    if (options == null || options.isBlank()) {
      throw badOptions("it has no options");
    }
    if (!options.startsWith(OPTION)) {
      throw badOptions("\"" + options + "\" does not start with \"" + OPTION + "\"");
    }
    List<String> prefixes = new ArrayList<>();
    for (String name : options.substring(OPTION.length()).split(",", -1)) {
      if (!NAME.matcher(name).matches()) {
        throw badOptions("\"" + name + "\" is not the name of a package");
      }
      String prefix = name.replace('.', '/') + "/";
      if (startsWithAny(prefix, JDK) || startsWithAny(prefix, INTERNAL)) {
        throw badOptions(name + " belongs to the JDK or to OneHeap");
      }
      prefixes.add(prefix);
    }
    return new Packages(prefixes);
  }

  private static HeapSetupException badOptions(String flaw) {
    return new HeapSetupException(
        "The OneHeap agent cannot start: "
            + flaw
            + ". Name the packages of the classes to share, as in"
            + " -javaagent:oneheap-agent.jar=packages=com.example.model,com.example.cart."
            + " Their subpackages are included.");
  }

  /** Tells whether a class is the JDK's or OneHeap's, and so is never woven. */
  public static boolean isReserved(String className) {
    return startsWithAny(className, JDK)
        || (startsWithAny(className, INTERNAL) && !className.startsWith(STORED))
        || (className.startsWith(API) && className.indexOf('/', API.length()) < 0);
  }

  /** Tells whether a class is one of OneHeap's own shared classes. */
  public static boolean isOwnStored(Class<?> type) {
    return startsWithAny(type.getName().replace('.', '/'), List.of(WEB_SESSIONS, STORED));
  }

  public boolean contain(Class<?> type) {
    return contain(type.getName().replace('.', '/'));
  }

  public boolean contain(String className) {
    return (startsWithAny(className, prefixes) && !isReserved(className))
        || className.startsWith(WEB_SESSIONS)
        || className.startsWith(STORED);
  }

  /** Returns the packages as directories. */
  public List<String> prefixes() {
    return Stream.concat(prefixes.stream(), Stream.of(WEB_SESSIONS, STORED)).toList();
  }

  public boolean areMentionedIn(String classFile) {
    for (String prefix : prefixes) {
      if (classFile.contains(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** A loop, because every class that loads comes through here before the JIT has warmed up. */
  private static boolean startsWithAny(String name, List<String> prefixes) {
    for (int i = 0; i < prefixes.size(); i++) {
      if (name.startsWith(prefixes.get(i))) {
        return true;
      }
    }
    return false;
  }
}
