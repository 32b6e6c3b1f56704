package io.oneheap.peers;

import com.larkspur.SeatMap;
import io.oneheap.bench.workload.BookingDesk;
import java.nio.ByteBuffer;

/**
 * A seat map as bytes.
 *
 * <pre>revision:8 freeCount:4 holders:600x4</pre>
 */
final class SeatBytes {
  static final int FREE_COUNT_AT = 8;
  static final int HOLDERS_AT = 12;

  /** In place of a seat's number: nothing changed. */
  static final int NONE = -1;

  /** What can be done to a seat map. Each takes a seat's number and a session's id. */
  enum Change {
    /** Takes the first free seat from that number on. */
    TAKE,
    FREE,
    /** Undoes a take whose cart turned out to be full, revision and all. */
    CANCEL,
    TOGGLE_BLOCKED
  }

  private SeatBytes() {}

  static byte[] empty() {
    return ByteBuffer.allocate(holderAt(SeatMap.SEATS))
        .putInt(FREE_COUNT_AT, SeatMap.SEATS)
        .array();
  }

  static int holderAt(int number) {
    return HOLDERS_AT + Integer.BYTES * number;
  }

  static BookingDesk.Seats decode(byte[] seatMap) {
    ByteBuffer in = ByteBuffer.wrap(seatMap);
    int[] holders = new int[SeatMap.SEATS];
    in.position(HOLDERS_AT).asIntBuffer().get(holders);
    return new BookingDesk.Seats(in.getLong(0), in.getInt(FREE_COUNT_AT), holders);
  }

  /** Changes the bytes, and returns the number of the seat that changed, or {@link #NONE}. */
  static int apply(byte[] seatMap, Change change, int number, int id) {
    ByteBuffer map = ByteBuffer.wrap(seatMap);
    int holder = map.getInt(holderAt(number));
    return switch (change) {
      case TAKE -> take(map, number, id);
      case FREE -> holder == id ? assign(map, number, SeatMap.FREE, 1) : NONE;
      case CANCEL -> assign(map, number, SeatMap.FREE, -1);
      case TOGGLE_BLOCKED ->
          holder > 0
              ? NONE
              : assign(map, number, holder == SeatMap.FREE ? SeatMap.BLOCKED : SeatMap.FREE, 1);
    };
  }

  private static int take(ByteBuffer map, int preferred, int id) {
    for (int offset = 0; offset < SeatMap.SEATS; offset++) {
      int number = (preferred + offset) % SeatMap.SEATS;
      if (map.getInt(holderAt(number)) == SeatMap.FREE) {
        return assign(map, number, id, 1);
      }
    }
    return NONE;
  }

  private static int assign(ByteBuffer map, int number, int holder, int revisions) {
    map.putLong(0, map.getLong(0) + revisions)
        .putInt(FREE_COUNT_AT, map.getInt(FREE_COUNT_AT) + (holder == SeatMap.FREE ? 1 : -1))
        .putInt(holderAt(number), holder);
    return number;
  }
}
