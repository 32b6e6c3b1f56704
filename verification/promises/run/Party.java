package promises.run;

/**
 * A server or a node. Each runs under a group id of its own, by which the firewall knows its
 * packets.
 */
abstract class Party {
  final int group;
  Process process;

  Party(int group) {
    this.group = group;
  }

  java.util.List<Object> underGroup() {
    return java.util.List.of("setpriv", "--regid", group, "--clear-groups");
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  void kill() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }
}
