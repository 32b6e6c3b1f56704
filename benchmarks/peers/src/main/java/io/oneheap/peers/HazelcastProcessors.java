package io.oneheap.peers;

import com.hazelcast.core.ReadOnly;
import com.hazelcast.map.EntryProcessor;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import io.oneheap.bench.workload.DayDesk;
import io.oneheap.peers.SeatBytes.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Entry processors: each change runs on the key's owner, and again on its backup. */
final class HazelcastProcessors extends ServerSideStore {
  static final int FACTORY = 1;

  private static final int READ = 1;
  private static final int ADVANCE = 2;
  private static final int CHANGE_SEAT_MAP = 3;
  private static final int COUNT_FREE = 4;

  private final HazelcastMaps maps;

  HazelcastProcessors(HazelcastMaps maps) {
    this.maps = maps;
  }

  static IdentifiedDataSerializable create(int classId) {
    return switch (classId) {
      case READ -> new Read();
      case ADVANCE -> new Advance();
      case COUNT_FREE -> new CountFree();
      default -> new ChangeSeatMap();
    };
  }

  @Override
  public void createSession(int id, byte[] session) {
    maps.sessions().set(id, session);
  }

  @Override
  public void createSeatMap(int train, byte[] seatMap) {
    maps.seatMaps().set(train, seatMap);
  }

  @Override
  public byte[] seatMap(int train) {
    return Store.existing(maps.seatMaps().get(train), "train", train);
  }

  @Override
  public Optional<DayDesk> day() {
    return Optional.of(new HazelcastDay(maps));
  }

  @Override
  byte[] read(Request request) {
    int id = request.id();
    long edition = request.cachedEdition();
    return Store.existing(
        edition == 0
            ? maps.sessions().get(id)
            : maps.sessions().executeOnKey(id, new Read(edition)),
        "session",
        id);
  }

  @Override
  Changed advance(Request request, long old, long code) {
    long nowMillis = System.currentTimeMillis();
    Advance advance = new Advance(request.cachedEdition(), request.step(), nowMillis, old, code);
    byte[] session = maps.sessions().executeOnKey(request.id(), advance);
    // Only this request's thread adds or removes this seat, so the cart shows what happened.
    boolean cartChanged =
        code == SessionBytes.EMPTY
            ? !SessionBytes.cartHas(session, old)
            : SessionBytes.cartHas(session, code);
    return new Changed(session, cartChanged);
  }

  @Override
  int changeSeatMap(int train, Change change, int number, int id) {
    return maps.seatMaps().executeOnKey(train, new ChangeSeatMap(change, number, id));
  }

  private static byte[] cut(byte[] session, long cachedEdition) {
    return SessionBytes.edition(session) == cachedEdition ? SessionBytes.head(session) : session;
  }

  /** A processor whose arguments travel as an array of numbers. */
  @SuppressWarnings("serial") // Hazelcast's own serialization is used.
  private abstract static class Processor<R>
      implements EntryProcessor<Integer, byte[], R>, IdentifiedDataSerializable {
    private final int classId;
    long[] arguments;

    Processor(int classId, long... arguments) {
      this.classId = classId;
      this.arguments = arguments;
    }

    @Override
    public int getFactoryId() {
      return FACTORY;
    }

    @Override
    public int getClassId() {
      return classId;
    }

    @Override
    public void writeData(ObjectDataOutput out) throws IOException {
      out.writeLongArray(arguments);
    }

    @Override
    public void readData(ObjectDataInput in) throws IOException {
      arguments = in.readLongArray();
    }
  }

  private static final class Read extends Processor<byte[]> implements ReadOnly {
    Read() {
      this(0);
    }

    Read(long cachedEdition) {
      super(READ, cachedEdition);
    }

    @Override
    public byte[] process(Map.Entry<Integer, byte[]> entry) {
      return cut(entry.getValue(), arguments[0]);
    }

    @Override
    public @Nullable EntryProcessor<Integer, byte[], byte[]> getBackupProcessor() {
      return null;
    }
  }

  static final class CountFree extends Processor<Integer> implements ReadOnly {
    CountFree() {
      super(COUNT_FREE);
    }

    @Override
    public Integer process(Map.Entry<Integer, byte[]> entry) {
      return ByteBuffer.wrap(entry.getValue()).getInt(SeatBytes.FREE_COUNT_AT);
    }

    @Override
    public @Nullable EntryProcessor<Integer, byte[], Integer> getBackupProcessor() {
      return null;
    }
  }

  private static final class Advance extends Processor<byte[]> {
    Advance() {
      super(ADVANCE);
    }

    Advance(long cachedEdition, int step, long nowMillis, long old, long code) {
      super(ADVANCE, cachedEdition, step, nowMillis, old, code);
    }

    @Override
    public byte[] process(Map.Entry<Integer, byte[]> entry) {
      byte[] session = entry.getValue();
      SessionBytes.moveTo(session, (int) arguments[1], arguments[2]);
      SessionBytes.replaceInCart(session, arguments[3], arguments[4]);
      entry.setValue(session);
      return cut(session, arguments[0]);
    }
  }

  @SuppressWarnings("EnumOrdinal") // Both ends run the same jar.
  private static final class ChangeSeatMap extends Processor<Integer> {
    ChangeSeatMap() {
      super(CHANGE_SEAT_MAP);
    }

    ChangeSeatMap(Change change, int number, int id) {
      super(CHANGE_SEAT_MAP, change.ordinal(), number, id);
    }

    @Override
    public Integer process(Map.Entry<Integer, byte[]> entry) {
      byte[] seatMap = entry.getValue();
      Change change = Change.values()[(int) arguments[0]];
      int changed = SeatBytes.apply(seatMap, change, (int) arguments[1], (int) arguments[2]);
      entry.setValue(seatMap);
      return changed;
    }
  }
}
