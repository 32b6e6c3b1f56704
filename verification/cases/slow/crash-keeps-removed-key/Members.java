package check;

import io.oneheap.Heap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;

/**
 * Adds a member and removes it again, and then dies. Its key is a string, or a library's class that
 * is registered as a value.
 */
public class Members {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          heap.registerValue(X500Principal.class, X500Principal::getName, X500Principal::new);
          Map<Object, String> members = heap.root("members by " + args[0], ConcurrentHashMap::new);
          Object key = args[0].equals("string") ? args[1] : new X500Principal("CN=" + args[1]);
          members.put(key, "gold");
          Kit.expect(
              "the member is removed", "gold".equals(members.remove(key)) && members.isEmpty());
          Kit.say("removed");
          Runtime.getRuntime().halt(0);
        });
  }
}
