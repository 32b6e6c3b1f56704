package io.oneheap.systemtests.upgrade;

import io.oneheap.Heap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * What {@code data-formats/3-names.backup} holds: a map whose keys are registered values. Commit
 * 61f5d626 ran {@link #main}. Never write that file again.
 */
final class StoredNames {
  private StoredNames() {}

  static Map<LdapName, Integer> of(Heap heap) {
    heap.registerValue(LdapName.class, LdapName::toString, StoredNames::name);
    return heap.root("names", () -> new ConcurrentHashMap<>());
  }

  /** Two names are equal whatever their case. */
  static LdapName name(String text) {
    try {
      return new LdapName(text);
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException(e);
    }
  }

  public static void main(String[] args) {
    Map<LdapName, Integer> names = of(Heap.connect());
    IntStream.range(0, 10).forEach(number -> names.put(name("CN=Old" + number), number));
  }
}
