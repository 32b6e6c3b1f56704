package io.oneheap.protocol;

/** How a lock is held or granted, weakest first. */
public enum Mode {
  NONE,
  READ,
  WRITE;

  private static final Mode[] ALL = values();

  public boolean covers(Mode other) {
    return compareTo(other) >= 0;
  }

  /** Returns the most that others may keep while someone has this mode. */
  public Mode leaves() {
    return this == WRITE ? NONE : READ;
  }

  public static Mode read(Input in) {
    return in.readChoice(ALL);
  }
}
