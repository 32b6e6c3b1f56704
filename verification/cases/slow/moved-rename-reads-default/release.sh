# shellcheck shell=bash
# release CLASS FIELDS EXPRESSION: runs a node with that version of a class, which evaluates this on the stored object.
release() {
  cat >"$tmp/$1.java" <<JAVA
package check;
public class $1 {
  $2
  public static void main(String[] args) {
    Kit.main(() -> {
      try {
        $1 stored = Kit.root("$1", $1::new);
        synchronized (stored) { Kit.say("got " + (stored.$3)); }
      } catch (io.oneheap.UnshareableException e) {
        Kit.say("threw " + e);
      }
    });
  }
}
JAVA
  compile "$tmp/$1.java"; trial 60 node "check.$1"
}
