package io.oneheap.protocol;

/** The sizes that both sides enforce. */
public final class Limits {
  /** One object's encoded body. */
  public static final int OBJECT_BYTES = 32 << 20;

  /** One object's slots; each takes at least a byte. */
  public static final int OBJECT_SLOTS = OBJECT_BYTES;

  /** One batch's encoded changes. */
  public static final int BATCH_BYTES = 64 << 20;

  /** A node publishes no further batch while this many bytes are unacknowledged. */
  public static final int WINDOW_BYTES = 4 << 20;

  /** Writers end a frame at the first message boundary past this size. */
  public static final int FRAME_TARGET_BYTES = 256 << 10;

  /** One frame: the largest message behind an almost full frame. */
  public static final int FRAME_BYTES = BATCH_BYTES + (1 << 20);

  /** The ids in one message. */
  public static final int IDS_PER_MESSAGE = 4096;

  /** The idle read grants in a check-in that follows one cut short, and its runs of copies. */
  public static final int SPARES_IN_SHORT_CHECK_IN = 256;

  /** The changes to one object that a node may have pushed before it must ask again. */
  public static final int PUSHES = 63;

  /** How deep composite values nest. */
  public static final int VALUE_DEPTH = 32;

  /** The longest place in a program that a node names to the stripe. */
  public static final int CALL_SITE_CHARS = 300;

  /** What one request may fetch ahead of a walk. */
  public static final int AHEAD_BYTES = 2 << 20;

  /** What each object adds to that beside its body, for the room that it takes on a node. */
  public static final int AHEAD_BYTES_PER_OBJECT = 320;

  private Limits() {}
}
