package io.oneheap.protocol;

/**
 * The layout of an object id, lowest bits first: a partition, a flag for buckets, then a serial
 * number that is never reused or, for a bucket, a hash. An object's lock has the object's id.
 */
public final class Ids {
  private static final int PARTITION_BITS = 10;
  public static final int PARTITIONS = 1 << PARTITION_BITS;
  private static final long BUCKET = PARTITIONS;

  private Ids() {}

  /** Returns the id of an ordinary object. Serial numbers start at 1. */
  public static long of(long serial, int partition) {
    return serial << (PARTITION_BITS + 1) | partition;
  }

  /**
   * Returns the id of the bucket for a hash of a map and a key. Every bucket exists without being
   * created, and an empty one takes no room. Its slots are triples of map, key and value, so keys
   * whose hashes collide share a bucket and its lock, and nothing else.
   */
  public static long bucket(long hash) {
    return (hash | BUCKET) & Long.MAX_VALUE;
  }

  /** Returns the id of an object's second lock: a bucket in its partition that stays empty. */
  public static long guard(long id) {
    return bucket(id | 1L << 62);
  }

  public static boolean isBucket(long id) {
    return (id & BUCKET) != 0;
  }

  public static int partition(long id) {
    return (int) (id & (PARTITIONS - 1));
  }

  /** Reads an id, which is always positive. */
  public static long read(Input in) {
    long id = in.readVar();
    if (id <= 0) {
      throw new MalformedException(id + " is not an id");
    }
    return id;
  }
}
