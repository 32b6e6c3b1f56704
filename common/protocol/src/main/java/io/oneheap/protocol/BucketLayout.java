package io.oneheap.protocol;

/**
 * The slots of a {@linkplain Ids#bucket bucket}: entries of owner, key and value, one after
 * another. An entry is named by its first slot, to which these offsets are added.
 */
public final class BucketLayout {
  /** A reference to the map that the entry belongs to. The entry is collected with it. */
  public static final int OWNER = 0;

  public static final int KEY = 1;
  public static final int VALUE = 2;
  public static final int ENTRY_SLOTS = 3;

  private BucketLayout() {}

  /** Returns whether a bucket's slot holds an entry's owner. */
  public static boolean isOwner(int slot) {
    return slot % ENTRY_SLOTS == OWNER;
  }

  /** Returns the bucket for a hash of a map and a key. It is never the type table's. */
  public static long bucketOf(long hash) {
    long id = Ids.bucket(hash);
    return id == Ids.TYPE_TABLE ? id + 1 : id;
  }
}
