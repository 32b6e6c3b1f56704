package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** The program that {@code run} starts. */
public class Equal {
  /** An entry that is known by its key alone. */
  static final class Header implements Map.Entry<String, String> {
    final String name, value;

    Header(String name, String value) {
      this.name = name;
      this.value = value;
    }

    public String getKey() {
      return name;
    }

    public String getValue() {
      return value;
    }

    public String setValue(String other) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Header header && header.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  /** Its accessor makes a defensive copy, so no two calls give the same array. */
  record Blob(String id, byte[] data) {
    @Override
    public byte[] data() {
      return data.clone();
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (System.getProperty("oneheap.servers") != null) {
            Heap.connect().registerValue(LdapName.class, LdapName::toString, Equal::ldap);
          }
          check("registered value", ldap("CN=Ann,O=Acme"), ldap("cn=ann,o=acme"));
          check("entry", new Header("Host", "a"), new Header("Host", "b"));
          Blob blob = new Blob("id", new byte[] {1});
          check("record with a copying accessor", blob, blob);
        });
  }

  static void check(String name, Object key, Object equal) {
    Map<Object, String> map = root(name, ConcurrentHashMap::new);
    try {
      map.put(key, "first");
      String got = map.get(equal);
      map.putIfAbsent(equal, "second");
      say(name + ": get gave " + got + ", and the map has " + map.size());
      expect("an equal " + name + " finds the entry", "first".equals(got) && map.size() == 1);
    } catch (UnshareableException e) {
      say(name + " was refused: " + e.getMessage());
    }
  }

  static LdapName ldap(String text) {
    try {
      return new LdapName(text);
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
