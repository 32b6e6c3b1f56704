package promises.run;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The faults by name. After each, the run heals the network and starts any server that is not
 * running.
 */
final class Deck {
  interface Fault {
    void play(Scene scene) throws Exception;
  }

  static final Map<String, Fault> faults = new LinkedHashMap<>();

  static List<String> names() {
    ServerFaults.addAll();
    UnsavedFaults.addAll();
    LinkFaults.addAll();
    NodeFaults.addAll();
    OperatorFaults.addAll();
    Follower.addAll();
    DiskFaults.addAll();
    StripeFaults.addOutages();
    if (!WebNode.all().isEmpty()) {
      NodeFaults.addForWebNodes();
    }
    if (Credentials.USED) {
      TlsFaults.addAll();
    }
    if (Cluster.stripes > 1) {
      StripeFaults.addAll();
      MoveFaults.addAll();
      ResizeFaults.addAll();
    }
    List<String> usual = List.copyOf(faults.keySet());
    ResizeFaults.addAll(); // A single stripe follows the rules for several ever after.
    add("freeze-node-45s", scene -> NodeFaults.freeze(scene, 45_000, false));
    add("none", scene -> Shell.sleep(10_000));
    String chosen = Shell.setting("FAULTS", "");
    return half(chosen.isEmpty() ? usual : List.of(chosen.split(",")));
  }

  /** Every second fault, so that two runs share each kind of fault. */
  private static List<String> half(List<String> names) {
    String half = Shell.setting("HALF", "");
    return half.isEmpty()
        ? names
        : IntStream.range(0, names.size())
            .filter(i -> i % 2 + 1 == Integer.parseInt(half))
            .mapToObj(names::get)
            .toList();
  }

  static void add(String name, Fault fault) {
    faults.put(name, fault);
  }
}
