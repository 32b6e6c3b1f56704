package io.oneheap.peers;

import io.oneheap.peers.SeatBytes.Change;
import io.oneheap.protocol.net.Address;
import java.util.List;

/** {@code IMap.lock}, {@code get}, {@code set} and {@code unlock}. */
final class HazelcastLocks extends LockingStore {
  private final HazelcastMaps maps;

  /** Whether details have a map of their own. With a near cache, only heads then travel. */
  private final boolean split;

  HazelcastLocks(List<Address> members, boolean split) {
    this.maps = HazelcastMaps.connect(members, /* fewThreads= */ true);
    this.split = split;
  }

  @Override
  public void createSession(int id, byte[] session) {
    if (split) {
      maps.details().set(id, session);
    }
    maps.sessions().set(id, split ? SessionBytes.head(session) : session);
  }

  @Override
  public void createSeatMap(int train, byte[] seatMap) {
    maps.seatMaps().set(train, seatMap);
  }

  @Override
  public Reply serve(Request request) {
    int id = request.id();
    maps.sessions().lock(id);
    try {
      byte[] stored = Store.existing(maps.sessions().get(id), "session", id);
      int number = change(stored, request);
      if (request.action() != Action.VIEW) {
        maps.sessions().set(id, stored);
      }
      if (!split || SessionBytes.edition(stored) == request.cachedEdition()) {
        return new Reply(stored, number);
      }
      byte[] whole = Store.existing(maps.details().get(id), "session", id);
      System.arraycopy(stored, 0, whole, 0, SessionBytes.HEAD_BYTES);
      return new Reply(whole, number);
    } finally {
      maps.sessions().unlock(id);
    }
  }

  @Override
  int changeSeatMap(int train, Change change, int number, int id) {
    maps.seatMaps().lock(train);
    try {
      byte[] seatMap = seatMap(train);
      int changed = SeatBytes.apply(seatMap, change, number, id);
      maps.seatMaps().set(train, seatMap);
      return changed;
    } finally {
      maps.seatMaps().unlock(train);
    }
  }

  @Override
  public byte[] seatMap(int train) {
    return Store.existing(maps.seatMaps().get(train), "train", train);
  }
}
