package io.oneheap.node.object;

/**
 * Where a cached handle is. These are numbers, since each reference that is stored in an old handle
 * is work for the JVM's collector.
 */
public final class Standing {
  /** Its copy has just come unasked, and it has no entry yet. */
  public static final byte UNASKED = 1;

  /** It has no entry of its own, and stays or goes with the handle that it came with. */
  public static final byte MEMBER = 2;

  /** A member that a later copy refers to as well. It outlasts its bundle. */
  public static final byte SHARED_MEMBER = 3;

  public static final byte ON_PROBATION = 4;

  /** It was in use at the end of its probation, and will have another. */
  public static final byte ASIDE = 5;

  public static final byte IN_MAIN = 6;

  /** It was fetched ahead of a walk, and is in no queue until that has passed it. */
  public static final byte AHEAD = 7;

  /** One of those that several elements refer to. It outlasts the walk. */
  public static final byte SHARED_AHEAD = 8;

  private Standing() {}
}
