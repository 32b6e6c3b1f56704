package io.oneheap.peers;

import static io.oneheap.peers.ValkeyLink.seatMapKey;
import static io.oneheap.peers.ValkeyLink.sessionKey;

import io.oneheap.peers.SeatBytes.Change;
import io.oneheap.protocol.net.Address;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import redis.clients.jedis.Protocol.Command;

/**
 * Hand-made locks, in two round trips. The first is {@code SET NX PX} with the read. The second is
 * a script that checks the owner, writes what changed and unlocks, and then {@code WAIT}. So a lock
 * is free before the replica has the change, and waiters poll in no order.
 */
final class ValkeyLocks extends LockingStore {
  static final int LEASE_MILLIS = 30_000;
  private static final long FIRST_PAUSE_NANOS = 100_000;
  private static final long LONGEST_PAUSE_NANOS = 4_000_000;

  private static final int LOCK_AND_GET = 0;
  private static final int WRITE_AND_UNLOCK = 1;
  private static final List<String> SCRIPTS =
      List.of(
          """
          if redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', ARGV[2]) then
            return redis.call('GET', KEYS[2])
          end
          return false""",
          """
          if redis.call('GET', KEYS[1]) ~= ARGV[1] then return redis.error_reply('lock lost') end
          for i = 2, #ARGV, 2 do redis.call('SETRANGE', KEYS[2], ARGV[i], ARGV[i + 1]) end
          return redis.call('DEL', KEYS[1])""");

  private final IntFunction<ValkeyLink> links;

  ValkeyLocks(List<Address> primaries) {
    this.links = ValkeyLink.byKey(primaries, SCRIPTS);
  }

  @Override
  public void createSession(int id, byte[] session) {
    links.apply(id).send(Command.SET, sessionKey(id), session).commit();
  }

  @Override
  public void createSeatMap(int train, byte[] seatMap) {
    links.apply(train).send(Command.SET, seatMapKey(train), seatMap).commit();
  }

  @Override
  public byte[] seatMap(int train) {
    return links.apply(train).get(seatMapKey(train), "train", train);
  }

  /** A session is seldom locked, and reading its 10 KB is faster outside a script. */
  @Override
  public Reply serve(Request request) {
    ValkeyLink link = links.apply(request.id());
    String key = sessionKey(request.id());
    String lock = "L" + key;
    Object read =
        acquire(
            () ->
                link.send(Command.SET, lock, link.token, "NX", "PX", LEASE_MILLIS)
                    .read(request)
                    .replies());
    byte[] session = link.session(read, request);
    int number = change(session, request);
    if (request.action() == Action.VIEW) {
      link.call(WRITE_AND_UNLOCK, 2, lock, key, link.token).replies();
    } else {
      link.call(WRITE_AND_UNLOCK, 2, lock, key, link.token, 0, SessionBytes.head(session)).commit();
    }
    return new Reply(session, number);
  }

  @Override
  int changeSeatMap(int train, Change change, int number, int id) {
    ValkeyLink link = links.apply(train);
    String key = seatMapKey(train);
    String lock = "L" + key;
    byte[] seatMap =
        (byte[])
            acquire(
                () -> link.call(LOCK_AND_GET, 2, lock, key, link.token, LEASE_MILLIS).replies());
    int changed = SeatBytes.apply(seatMap, change, number, id);
    int at = SeatBytes.holderAt(changed == SeatBytes.NONE ? number : changed);
    byte[] counts = Arrays.copyOf(seatMap, SeatBytes.HOLDERS_AT);
    byte[] holder = Arrays.copyOfRange(seatMap, at, at + Integer.BYTES);
    link.call(WRITE_AND_UNLOCK, 2, lock, key, link.token, 0, counts, at, holder).commit();
    return changed;
  }

  /** Tries until the first reply is not nil, and returns the last. */
  static Object acquire(Supplier<List<Object>> attempt) {
    long deadlineNanos = System.nanoTime() + LEASE_MILLIS * 1_000_000L;
    long pauseNanos = FIRST_PAUSE_NANOS;
    while (System.nanoTime() - deadlineNanos < 0) {
      List<Object> replies = attempt.get();
      if (replies.get(0) != null) {
        return replies.get(replies.size() - 1);
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseNanos));
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }
    throw new IllegalStateException("A lock stayed taken");
  }
}
