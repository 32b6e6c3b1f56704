package io.oneheap.peers;

import com.hazelcast.map.EntryProcessor;
import io.oneheap.bench.workload.DayDesk;
import io.oneheap.bench.workload.RandomSessions;
import java.util.Map;
import java.util.Objects;

/** The rest of a day on Hazelcast. Fares come from its own near cache, since they may be stale. */
record HazelcastDay(HazelcastMaps maps) implements DayDesk {
  @Override
  public void addFare(int fare, long cents) {
    maps.fares().set(fare, cents);
  }

  @Override
  public void adjustFare(int fare, long cents) {
    maps.fares().executeOnKey(fare, new Adjust(cents));
  }

  @Override
  public long fareCents(int fare) {
    return Objects.requireNonNull(maps.fares().get(fare));
  }

  @Override
  public int freeCount(int train) {
    return maps.seatMaps().executeOnKey(train, new HazelcastProcessors.CountFree());
  }

  @Override
  public void admit(int id, long seed) {
    maps.sessions().set(id, SessionBytes.encode(RandomSessions.create(seed, id)));
  }

  @Override
  public boolean isOpen(int id) {
    return maps.sessions().containsKey(id);
  }

  @Override
  public boolean close(int id) {
    return maps.sessions().evict(id); // Unlike remove, it does not send the session back.
  }

  private record Adjust(long cents) implements EntryProcessor<Integer, Long, Long> {
    @Override
    public Long process(Map.Entry<Integer, Long> entry) {
      return entry.setValue(entry.getValue() + cents);
    }
  }
}
