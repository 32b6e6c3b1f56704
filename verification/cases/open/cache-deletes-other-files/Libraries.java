package check;

import java.util.jar.JarFile;

/** Loads enough of a library's classes for the agent to save its cache. */
public class Libraries {
  public static void main(String[] args) throws Exception {
    try (JarFile jar = new JarFile(args[0])) {
      for (String name : jar.stream().map(entry -> entry.getName()).toList()) {
        if (name.matches("org/bouncycastle/asn1/.*\\.class")) {
          Class.forName(
              name.replace('/', '.').replace(".class", ""),
              false,
              Libraries.class.getClassLoader());
        }
      }
    }
    System.out.println("loaded");
  }
}
