package check;

/** The first node stores a literal, and the second reads it. */
public class States {
  static native boolean isSame(String one, Object other);

  public static void main(String[] args) {
    Kit.main(
        () -> {
          System.loadLibrary("states");
          String stored = Kit.root("states", () -> new String[] {"OPEN"})[0];
          Kit.expect("it is the literal as a String", isSame(stored, "OPEN"));
          Kit.expect("so it is as an Object", isSame("OPEN", stored));
          Kit.expect("a new string is not", !isSame(stored, new String("OPEN")));
        });
  }
}
