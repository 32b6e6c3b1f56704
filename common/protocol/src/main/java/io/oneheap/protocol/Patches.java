package io.oneheap.protocol;

/**
 * The encoding of one object's changes since a version, oldest first. For each batch that changed
 * the object, it has how far that batch's stamp is above the one before, and the batch's
 * {@linkplain Changes steps}. So a patch also serves any version that it passes through.
 */
public final class Patches {
  private Patches() {}

  /** Appends one batch's steps, which end with {@link Changes#end}. */
  public static void append(Output patch, long stampRise, Input steps) {
    patch.writeVar(stampRise).writeSized(steps);
  }

  /** Consumes one batch unread, and returns how far it raises the stamp. */
  public static long skipBatch(Input patch) {
    long stampRise = patch.readVar();
    patch.readSized();
    return stampRise;
  }

  /**
   * Consumes the batches that a version has already.
   *
   * @param from the version that the patch starts from
   * @return the version that the rest starts from
   */
  public static long skipThrough(Input patch, long from, long stamp) {
    long reached = from;
    int end = patch.position();
    for (Input in = patch.duplicate(); in.hasRemaining(); end = in.position()) {
      long next = reached + in.readVar();
      if (next > stamp) {
        break;
      }
      reached = next;
      in.skip(in.readVar());
    }
    patch.skip(end - patch.position());
    return reached;
  }

  /** Consumes a patch, shows the visitor its steps, and returns how far it raises the stamp. */
  public static long read(Input patch, Changes.Steps visitor) {
    long stampRise = 0;
    while (patch.hasRemaining()) {
      stampRise += patch.readVar();
      Changes.readSteps(patch.readSized(), visitor);
    }
    return stampRise;
  }
}
