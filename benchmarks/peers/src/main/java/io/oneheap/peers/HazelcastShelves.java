package io.oneheap.peers;

import com.hazelcast.map.IMap;
import io.oneheap.protocol.net.Address;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shop's objects in Hazelcast's maps, under {@code IMap.lock}. */
final class HazelcastShelves implements Shelves {
  private final HazelcastMaps maps;
  private final HazelcastDay day;

  HazelcastShelves(List<Address> members) {
    maps = HazelcastMaps.connect(members, /* fewThreads= */ true);
    day = new HazelcastDay(maps);
  }

  private IMap<Integer, byte[]> of(Kind kind) {
    return switch (kind) {
      case BASKET -> maps.sessions();
      case PROFILE -> maps.details();
      case TRAIN -> maps.seatMaps();
    };
  }

  @Override
  public void put(Kind kind, int key, byte[] value) {
    of(kind).set(key, value);
  }

  @Override
  public byte @Nullable [] get(Kind kind, int key) {
    return of(kind).get(key);
  }

  @Override
  public boolean remove(Kind kind, int key) {
    return of(kind).evict(key); // Unlike remove, it does not send the value back.
  }

  @Override
  public byte @Nullable [] lock(Kind kind, int key, long cachedRevision) {
    of(kind).lock(key);
    byte[] value = of(kind).get(key);
    return value != null && ByteBuffer.wrap(value).getLong() == cachedRevision
        ? new byte[0]
        : value;
  }

  @Override
  public void unlock(Kind kind, int key, byte @Nullable [] value) {
    try {
      if (value != null) {
        put(kind, key, value);
      }
    } finally {
      of(kind).unlock(key);
    }
  }

  @Override
  public int freeCount(int train) {
    return day.freeCount(train);
  }

  @Override
  public void addFare(int fare, long cents) {
    day.addFare(fare, cents);
  }

  @Override
  public void raiseFare(int fare, long cents) {
    day.adjustFare(fare, cents);
  }

  @Override
  public long fareCents(int fare) {
    return day.fareCents(fare);
  }
}
