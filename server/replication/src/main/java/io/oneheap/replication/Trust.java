package io.oneheap.replication;

/** What a disk is worth when all three servers vote. Its position is stored: only append. */
enum Trust {
  /** It began empty or was found damaged, and has not caught up since. */
  PARTIAL(0),
  WHOLE(1),
  /** An operator named it the only survivor, and no mirror has a copy yet. */
  SOLE(2);

  /** A vote of all three needs this weight, so that two lost disks never pass unnoticed. */
  static final int ENOUGH_WEIGHT = 2;

  final int weight;

  Trust(int weight) {
    this.weight = weight;
  }
}
