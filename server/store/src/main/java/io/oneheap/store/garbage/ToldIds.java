package io.oneheap.store.garbage;

import io.oneheap.store.memory.Region;
import io.oneheap.store.memory.Slabs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The other stripes' objects that one marking has found to be live. Their owners forget that in a
 * failover, so a marking that goes on afterwards tells them all again.
 */
final class ToldIds {
  private static final int RECENT_IDS = 1 << 12;

  /** Beyond this, the list may take only a small share of what the store does. */
  private static final long LEAST_ROOM_BYTES = 1 << 20;

  private static final int STORE_SHARE = 16;

  /** By hash, ids that are in the list already. Every bucket refers to its map, for example. */
  private final long[] recent = new long[RECENT_IDS];

  private final Region list;
  private long roomBytes;
  private boolean isWhole;

  /** The ids before this place have yet to be told again. */
  private long owedBytes;

  ToldIds(Slabs slabs) {
    this.list = new Region(slabs);
  }

  void begin(long storeBytes) {
    Arrays.fill(recent, 0);
    roomBytes = LEAST_ROOM_BYTES + storeBytes / STORE_SHARE;
    isWhole = true;
  }

  void end() {
    list.truncate(0);
    owedBytes = 0;
    isWhole = false;
  }

  /** Returns false if the id need not be told, since it has been or will be. */
  boolean add(long id) {
    int place = (int) HashCommon.mix(id) & (RECENT_IDS - 1);
    if (recent[place] == id) {
      return false;
    }
    recent[place] = id;
    isWhole &= list.size() < roomBytes;
    if (isWhole) {
      list.putLong(list.grow(Long.BYTES), id);
    }
    return true;
  }

  /** Returns whether none was left out for want of room. */
  boolean isWhole() {
    return isWhole;
  }

  void oweAll() {
    owedBytes = list.size();
  }

  boolean isAnyOwed() {
    return owedBytes > 0;
  }

  long takeOwed() {
    owedBytes -= Long.BYTES;
    return list.getLong(owedBytes);
  }
}
