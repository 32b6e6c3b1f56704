package library;

/** A library outside the named packages, whose native code knows of the program all the same. */
public class Probe {
  /** Returns the real count of the meter that it finds in a static field. */
  public static native int count();
}
