package io.oneheap.protocol;

import java.util.regex.Pattern;

/**
 * A release of OneHeap, and the levels that it speaks.
 *
 * <p>A <i>level</i> is a set of messages and records, and only adds to the level below. Each stripe
 * saves its level, and nothing above that is sent or logged there. So releases can run side by side
 * until an operator raises it.
 */
public record Release(String version, int lowestLevel, int highestLevel) {
  /** The level of a stripe that has saved none. */
  public static final int FIRST_LEVEL = 1;

  /**
   * Nodes are told the level, a printing section's answer names its inner locks, and a snapshot
   * names the stripes that were removed.
   */
  public static final int SECOND_LEVEL = 2;

  /** What each level adds is listed in docs/internals/protocol.md. */
  public static final int THIRD_LEVEL = 3;

  public static final int FOURTH_LEVEL = 4;

  /** A caller's version is shown in logs and terminals. */
  private static final Pattern VERSION = Pattern.compile("[\\w.+-]{1,64}");

  public boolean speaks(int level) {
    return lowestLevel <= level && level <= highestLevel;
  }

  public boolean sharesLevelWith(Release other) {
    return speaks(other.lowestLevel) || other.speaks(lowestLevel);
  }

  public Output write(Output out) {
    return out.writeText(version).writeVar(lowestLevel).writeVar(highestLevel);
  }

  public static Release read(Input in) {
    Release release = new Release(in.readText(), readLevel(in), readLevel(in));
    if (!VERSION.matcher(release.version).matches() || !release.speaks(release.lowestLevel)) {
      throw new MalformedException("the release is malformed");
    }
    return release;
  }

  public static int readLevel(Input in) {
    return in.readInt(Integer.MAX_VALUE);
  }

  @Override
  public String toString() {
    return lowestLevel == highestLevel
        ? "%s (level %s)".formatted(version, lowestLevel)
        : "%s (levels %s to %s)".formatted(version, lowestLevel, highestLevel);
  }
}
