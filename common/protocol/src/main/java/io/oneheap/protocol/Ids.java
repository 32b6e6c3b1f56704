package io.oneheap.protocol;

import java.util.function.LongConsumer;

/**
 * The layout of an object id, lowest bits first: a partition, a flag for buckets, then a serial
 * number that is never reused or, for a bucket, a hash. An object's lock has the object's id.
 *
 * <p>No serial number reaches the top three bits. They mark the buckets that coordinate threads,
 * which lack the flag, so no key's hash can land on one.
 */
public final class Ids {
  private static final int PARTITION_BITS = 10;
  public static final int PARTITIONS = 1 << PARTITION_BITS;
  private static final long BUCKET = PARTITIONS;
  private static final long COORDINATES = 1L << 62;
  private static final long WAITS = 1L << 61;
  private static final long NAMED = 1L << 60;

  /**
   * Serial numbers below this are fixed by convention. They are where garbage collection starts.
   */
  public static final long WELL_KNOWN_SERIALS = 1 << 18;

  /** How many serial numbers are in a {@link #run}. */
  public static final int RUN_LENGTH = 32;

  private static final long PLACE_IN_RUN = of(RUN_LENGTH - 1, 0);

  /** So many that the last of 64 stripes' ranges ends below the top three bits. */
  private static final long SERIALS_PER_COUNTER = 1L << 43;

  /** The map of roots. It exists only as the owner of entries in buckets. */
  public static final long ROOTS = of(3, 0);

  /** The owner of the type table's entries. It exists only as that. */
  public static final long TYPES = of(4, 0);

  /** The bucket that holds the {@linkplain TypeTableFormat type table}. No map may use it. */
  public static final long TYPE_TABLE = bucket(of(5, 0));

  /** Owns the marks of the classes whose keys two versions of a program place differently. */
  public static final long DISPUTED_KEYS = of(6, 0);

  private Ids() {}

  /** Returns the id of an ordinary object. Serial numbers start at 1. */
  public static long of(long serial, int partition) {
    return serial << (PARTITION_BITS + 1) | partition;
  }

  /**
   * Returns the owner of a stripe's counter for serial numbers. It exists only as the owner of the
   * first entry in its own {@link #bucket}.
   */
  public static long counter(int stripe) {
    return of(2, stripe);
  }

  /** Counters' ranges are apart, since a restore may give a partition to another stripe. */
  public static long firstSerial(int stripe) {
    return stripe * SERIALS_PER_COUNTER + WELL_KNOWN_SERIALS;
  }

  /** Returns the stripe from whose counter a {@linkplain #isMortal mortal} object has its id. */
  public static int counterOf(long id) {
    return (int) ((serial(id) - WELL_KNOWN_SERIALS) / SERIALS_PER_COUNTER);
  }

  /**
   * Returns the id of the bucket for a hash of a map and a key. Every bucket exists without being
   * created, and an empty one takes no room. Each {@linkplain BucketLayout entry} names its map and
   * key, so keys whose hashes collide share a bucket and its lock, and nothing else.
   */
  public static long bucket(long hash) {
    return (hash | BUCKET) & Long.MAX_VALUE;
  }

  /** Returns the id of an object's second lock: a bucket in its partition that stays empty. */
  public static long guard(long id) {
    return id | COORDINATES;
  }

  /** Returns the id of a named lock, given a hash of the name: a bucket that stays empty. */
  public static long named(long hash) {
    return (hash & (NAMED - 1) & ~BUCKET) | NAMED | COORDINATES;
  }

  /** Returns the id of the bucket for the waiters of an object's lock, or of a named one. */
  public static long waits(long lock) {
    return lock | WAITS | COORDINATES;
  }

  /** Returns whether an id is that of a bucket of {@linkplain #waits waiters}. */
  public static boolean isWaits(long id) {
    return (id & (COORDINATES | WAITS | BUCKET)) == (COORDINATES | WAITS);
  }

  /** Returns whether an id is an object's {@link #guard}. */
  public static boolean isGuard(long id) {
    return (id & (COORDINATES | WAITS | NAMED | BUCKET)) == COORDINATES;
  }

  /** Returns the object of a {@link #guard}. */
  public static long guarded(long guard) {
    return guard & ~COORDINATES;
  }

  /** Returns whether an id is that of a {@link #named} lock. */
  public static boolean isNamed(long id) {
    return (id & (COORDINATES | WAITS | NAMED | BUCKET)) == (COORDINATES | NAMED);
  }

  public static boolean isBucket(long id) {
    return (id & (BUCKET | COORDINATES)) != 0;
  }

  /** Returns whether an object is only ever written under its own lock. Waiters are not. */
  public static boolean coversItself(long id) {
    return isBucket(id) && !isWaits(id);
  }

  public static boolean isWellKnown(long id) {
    return !isBucket(id) && id < of(WELL_KNOWN_SERIALS, 0);
  }

  /** Returns whether an id is of no use unless its object has been created and not collected. */
  public static boolean isMortal(long id) {
    return !isBucket(id) && !isWellKnown(id);
  }

  /** Returns the serial number of an ordinary object. */
  public static long serial(long id) {
    return id >>> (PARTITION_BITS + 1);
  }

  /**
   * Returns the first of the consecutive ids in one partition that this one is among. Objects that
   * were shared together travel together, and are mostly in one or two such runs.
   */
  public static long run(long id) {
    return id & ~PLACE_IN_RUN;
  }

  public static int placeInRun(long id) {
    return (int) serial(id) & (RUN_LENGTH - 1);
  }

  /** Reports the ids of a run whose {@linkplain #placeInRun places} have their bits set. */
  public static void forEachInRun(long run, long places, LongConsumer action) {
    for (int left = (int) places; left != 0; left &= left - 1) {
      action.accept(run + of(Integer.numberOfTrailingZeros(left), 0));
    }
  }

  public static int partition(long id) {
    return (int) (id & (PARTITIONS - 1));
  }

  public static long inPartition(long id, int partition) {
    return id - partition(id) + partition;
  }

  /** Reads an id, which is always positive. */
  public static long read(Input in) {
    long id = in.readVar();
    if (id <= 0) {
      throw new MalformedException(id + " is not an id");
    }
    return id;
  }

  public static Output writeAll(Output out, long[] ids) {
    out.writeVar(ids.length);
    for (long id : ids) {
      out.writeVar(id);
    }
    return out;
  }

  public static long[] readAll(Input in) {
    long[] ids = new long[in.readCount(Limits.IDS_PER_MESSAGE)];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = read(in);
    }
    return ids;
  }
}
