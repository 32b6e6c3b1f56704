package io.oneheap.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.oneheap.protocol.net.Address;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol.Command;

/** The shop's objects in Valkey, under locks like those of {@link ValkeyLocks}. */
final class ValkeyShelves implements Shelves {
  private static final int LOCK = 0;
  private static final int UNLOCK = 1;
  private static final List<String> SCRIPTS =
      List.of(
          """
          if not redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', ARGV[2]) then return false end
          if redis.call('GETRANGE', KEYS[2], 0, 7) == ARGV[3] then return '' end
          return redis.call('GET', KEYS[2]) or 0""",
          """
          if redis.call('GET', KEYS[1]) ~= ARGV[1] then return redis.error_reply('lock lost') end
          if ARGV[2] then redis.call('SET', KEYS[2], ARGV[2]) end
          return redis.call('DEL', KEYS[1])""");

  private final IntFunction<ValkeyLink> links;

  /** Nothing invalidates these, which spares the peer that work. */
  private final Cache<Integer, Long> fares =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  ValkeyShelves(List<Address> primaries) {
    links = ValkeyLink.byKey(primaries, SCRIPTS);
  }

  private static String name(Kind kind, int key) {
    return kind + ":" + key;
  }

  private Object ask(int key, Command command, Object... arguments) {
    return links.apply(key).send(command, arguments).replies().get(0);
  }

  @Override
  public void put(Kind kind, int key, byte[] value) {
    links.apply(key).send(Command.SET, name(kind, key), value).commit();
  }

  @Override
  public byte @Nullable [] get(Kind kind, int key) {
    return (byte[]) ask(key, Command.GET, name(kind, key));
  }

  @Override
  public boolean remove(Kind kind, int key) {
    return links.apply(key).send(Command.DEL, name(kind, key)).commit().get(0).equals(1L);
  }

  @Override
  public byte @Nullable [] lock(Kind kind, int key, long cachedRevision) {
    ValkeyLink link = links.apply(key);
    String name = name(kind, key);
    byte[] cached = ByteBuffer.allocate(Long.BYTES).putLong(cachedRevision).array();
    Object value =
        ValkeyLocks.acquire(
            () ->
                link.call(LOCK, 2, "L" + name, name, link.token, ValkeyLocks.LEASE_MILLIS, cached)
                    .replies());
    return value instanceof byte[] bytes ? bytes : null;
  }

  @Override
  public void unlock(Kind kind, int key, byte @Nullable [] value) {
    ValkeyLink link = links.apply(key);
    String name = name(kind, key);
    if (value == null) {
      link.call(UNLOCK, 2, "L" + name, name, link.token).replies();
    } else {
      link.call(UNLOCK, 2, "L" + name, name, link.token, value).commit();
    }
  }

  @Override
  public int freeCount(int train) {
    int at = SeatBytes.FREE_COUNT_AT;
    Object count =
        ask(train, Command.GETRANGE, name(Kind.TRAIN, train), at, at + Integer.BYTES - 1);
    return ByteBuffer.wrap((byte[]) count).getInt();
  }

  @Override
  public void addFare(int fare, long cents) {
    links.apply(fare).send(Command.SET, "f" + fare, cents).commit();
  }

  @Override
  public void raiseFare(int fare, long cents) {
    links.apply(fare).send(Command.INCRBY, "f" + fare, cents).commit();
  }

  @Override
  public long fareCents(int fare) {
    return fares.get(
        fare,
        key -> Long.valueOf(new String(links.apply(key).get("f" + key, "fare", key), US_ASCII)));
  }
}
