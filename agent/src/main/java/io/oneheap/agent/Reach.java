package io.oneheap.agent;

import io.oneheap.runtime.Packages;
import java.nio.charset.StandardCharsets;

/** How much of a class is woven. Each level includes those before it. */
enum Reach {
  NOTHING,
  /** A library that may reach fields by reflection. Only those calls change. */
  REFLECTION,
  /** A class outside the named packages that names one inside, and so may use its objects. */
  CODE,
  /** A class in the named packages. Its instances can be shared. */
  INSTANCES;

  static Reach of(Packages packages, String name, byte[] classFile) {
    if (Packages.isReserved(name)) {
      return NOTHING;
    }
    if (packages.contain(name)) {
      return INSTANCES;
    }
    // Searching the bytes is far cheaper than parsing, and a false match only weaves more.
    String text = new String(classFile, StandardCharsets.ISO_8859_1);
    if (packages.areMentionedIn(text)) {
      return CODE;
    }
    return ReflectionWeaver.mayApplyTo(text) ? REFLECTION : NOTHING;
  }

  boolean includes(Reach other) {
    return compareTo(other) >= 0;
  }
}
