package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The program that {@code run} starts. */
public class Names {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Set<String> members =
              root("members", () -> new ConcurrentSkipListSet<>(String.CASE_INSENSITIVE_ORDER));
          members.addAll(List.of("ann", "bob"));
          boolean changed = members.removeAll(List.of("ANN", "EVE"));
          say("removeAll gave " + changed + ", and left " + members);
          expect("ann is removed", changed && List.copyOf(members).equals(List.of("bob")));
        });
  }
}
