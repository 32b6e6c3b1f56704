package io.oneheap.replication.storage;

/** What a disk is worth when all three servers vote. Its position is stored: only append. */
public enum DiskTrust {
  /** It began empty or was found damaged, and has not caught up since. */
  PARTIAL(0),
  WHOLE(1),
  /** An operator named it the only survivor, and no mirror has a copy yet. */
  SOLE(2);

  /** A vote of all three needs this weight, so that two lost disks never pass unnoticed. */
  public static final int ENOUGH_WEIGHT = 2;

  private final int weight;

  DiskTrust(int weight) {
    this.weight = weight;
  }

  public int weight() {
    return weight;
  }
}
