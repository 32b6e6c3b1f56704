package io.oneheap.runtime.jvm;

import io.oneheap.HeapSetupException;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/**
 * The names that the heap knows renamed packages, classes, fields and enum constants by. The heap
 * keeps the first name for good, so a version from before the renaming needs to know nothing.
 */
public final class Renames {
  public static final String FILE = "META-INF/oneheap-renames.properties";

  /** What looks like a space, or like nothing, but is part of a name. */
  private static final Pattern UNSEEN = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");

  /** Signs of a class, quotes or a comment. Kotlin allows spaces and most others in a name. */
  private static final Pattern NOT_ALONE = Pattern.compile("[.;/\"`]|^'|#.|\\s[#!]|" + UNSEEN);

  /** By the name in today's code. A longer name sorts after its prefix, and so comes first. */
  private final Map<String, String> heapNames = new TreeMap<>(Collections.reverseOrder());

  /** Reads every copy of the file that these loaders see. */
  Renames(List<ClassLoader> loaders) {
    try {
      for (ClassLoader loader : loaders) {
        for (URL file : Collections.list(loader.getResources(FILE))) {
          read(file);
        }
      }
    } catch (IOException e) {
      throw flaw("it cannot be read: " + e);
    }
  }

  private void read(URL file) throws IOException {
    for (Map.Entry<String, String> line : MemberLines.read(file)) {
      String name = line.getKey();
      String heapName = line.getValue();
      String other = heapNames.put(name, heapName);
      if (heapName.isEmpty() || (other != null && !other.equals(heapName))) {
        throw flaw(name + " needs exactly one old name");
      }
    }
  }

  /**
   * Translates the name of a class or an array, as {@code getName} or {@code getTypeName} has it.
   */
  public String ofType(String name) {
    for (Map.Entry<String, String> rename : heapNames.entrySet()) {
      String replaced = replace(name, rename.getKey(), rename.getValue());
      if (!replaced.equals(name)) {
        return replaced;
      }
    }
    return name;
  }

  /** Returns the names that a class of the heap's may have in today's code, the likeliest first. */
  public List<String> typesCalled(String heapName) {
    List<String> names = new ArrayList<>();
    heapNames.forEach((name, old) -> names.add(replace(heapName, old, name)));
    names.add(heapName);
    return names.stream().distinct().filter(name -> ofType(name).equals(heapName)).toList();
  }

  /** Translates the names of all of a class's shared fields, or of all of an enum's constants. */
  public Map<String, String> ofMembers(Class<?> type, Collection<String> names) {
    String prefix = type.getName() + "#";
    for (String key : heapNames.keySet()) {
      String member = key.substring(key.indexOf('#') + 1);
      if (key.startsWith(prefix) && !names.contains(member) && !isOtherMember(type, member)) {
        throw flaw(key + " is not a shared field or an enum constant");
      } else if (names.contains(member)
          && !heapNames.containsKey(prefix + member)
          && namesEarlierClass(key, type)) {
        // Obeying it would hide what a version that ignored it has written since.
        throw flaw(key + " has the class's old name. Write it as " + prefix + member);
      }
    }
    if (type.isEnum()) {
      names.forEach(name -> requireExactLine(prefix + name));
    }
    Map<String, String> translated = new HashMap<>();
    for (String name : names) {
      String heapName = heapNames.getOrDefault(prefix + name, name);
      if (translated.containsValue(heapName)) {
        throw flaw("two members of " + type.getName() + " would have the name " + heapName);
      }
      translated.put(name, heapName);
    }
    return translated;
  }

  /** The heap has no list of an enum's constants, so a mistake would just miss its stored keys. */
  private void requireExactLine(String constant) {
    String first = heapNames.get(constant);
    if (first != null && NOT_ALONE.matcher(first).find()) {
      throw flaw(
          constant + " needs its first name alone, with no class, quotes or comment: " + first);
    }
    for (String key : heapNames.keySet()) {
      String plain = UNSEEN.matcher(key).replaceAll("");
      if (first == null && plain.replaceAll("[$#]", ".").equals(constant.replaceAll("[$#]", "."))) {
        throw flaw(key + " is not how a constant is named. Write it as " + constant);
      }
    }
  }

  /** Returns the first name of any member that has a line, or else null. */
  public @Nullable String ofMember(Class<?> type, String name) {
    return heapNames.get(type.getName() + "#" + name);
  }

  public boolean lists(String className, String member) {
    return heapNames.containsKey(className + "#" + member);
  }

  /** Returns a static field's first class and first name, with a {@code #} between them. */
  public String ofStaticField(Class<?> type, String name) {
    String first = heapNames.getOrDefault(type.getName() + "#" + name, name);
    return first.contains("#") ? first : ofType(type.getName()) + "#" + first;
  }

  /** Returns the classes that have a line with this first name for one of their members. */
  public List<String> classesWithMember(String firstName) {
    return heapNames.entrySet().stream()
        .filter(line -> line.getValue().equals(firstName) && line.getKey().contains("#"))
        .map(line -> line.getKey().substring(0, line.getKey().indexOf('#')))
        .toList();
  }

  /**
   * Returns the lines that may be meant for a field but fit no class that its loader has, with
   * their first names. Their class may have been mistyped, or may just be gone.
   */
  public Map<String, String> strayLinesFor(Class<?> type, String field) {
    Map<String, String> stray = new TreeMap<>();
    heapNames.forEach(
        (key, heapName) -> {
          if (key.endsWith("#" + field) || key.endsWith("." + field)) {
            ClassNode named = OwnCode.read(type, key.substring(0, key.lastIndexOf(field) - 1));
            if (key.indexOf('#') < 0
                || named == null
                || named.fields.stream().noneMatch(each -> each.name.equals(field))) {
              stray.put(key, heapName);
            }
          }
        });
    return stray;
  }

  /** A line may also name a static constant, or the origin of an anonymous class. */
  private static boolean isOtherMember(Class<?> type, String member) {
    return member.contains("-")
        || Arrays.stream(type.getDeclaredFields())
            .anyMatch(
                each -> each.getName().equals(member) && Modifier.isStatic(each.getModifiers()));
  }

  private boolean namesEarlierClass(String key, Class<?> type) {
    int mark = key.indexOf('#');
    return mark >= 0 && ofType(key.substring(0, mark)).equals(ofType(type.getName()));
  }

  /** Replaces a class's name, or that of a package or class that it is in. */
  private static String replace(String name, String from, String to) {
    int start = name.startsWith("[") ? name.lastIndexOf('[') + 2 : 0;
    int end = start + from.length();
    return name.startsWith(from, start)
            && (end == name.length() || ".$;[".indexOf(name.charAt(end)) >= 0)
        ? name.substring(0, start) + to + name.substring(end)
        : name;
  }

  private static HeapSetupException flaw(String flaw) {
    String shown =
        UNSEEN
            .matcher(flaw)
            .replaceAll(unseen -> "<" + Character.getName(unseen.group().codePointAt(0)) + ">");
    return new HeapSetupException("Correct " + FILE + ": " + shown + ".");
  }
}
