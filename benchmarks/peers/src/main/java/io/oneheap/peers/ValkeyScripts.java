package io.oneheap.peers;

import static io.oneheap.peers.ValkeyLink.seatMapKey;
import static io.oneheap.peers.ValkeyLink.sessionKey;

import io.oneheap.peers.SeatBytes.Change;
import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.function.IntFunction;
import redis.clients.jedis.Protocol.Command;

/**
 * No locks: {@code BITFIELD} and Lua change the values, in one round trip each with {@code WAIT}.
 */
final class ValkeyScripts extends ServerSideStore {
  private static final int REPLACE_IN_CART = 0;
  private static final int CHANGE_SEAT_MAP = 1;

  /** They do what {@link SessionBytes#replaceInCart} and {@link SeatBytes#apply} do. */
  private static final List<String> SCRIPTS =
      List.of(
          """
          local cart = redis.call('GETRANGE', KEYS[1], 32, 95)
          for place = 0, 7 do
            if struct.unpack('>i8', cart, 1 + 8 * place) == tonumber(ARGV[1]) then
              redis.call('BITFIELD', KEYS[1], 'SET', 'i64', 256 + 64 * place, ARGV[2])
              return 1
            end
          end
          return 0""",
          """
          local change, number, id = ARGV[1], tonumber(ARGV[2]), tonumber(ARGV[3])
          local function holder(n) return redis.call('BITFIELD_RO', KEYS[1], 'GET', 'i32', 96 + 32 * n)[1] end
          local function assign(n, to, revisions)
            redis.call('BITFIELD', KEYS[1], 'INCRBY', 'i64', 0, revisions,
                'INCRBY', 'i32', 64, to == 0 and 1 or -1, 'SET', 'i32', 96 + 32 * n, to)
            return n
          end
          if change == 'TAKE' then
            for offset = 0, 599 do
              local n = (number + offset) % 600
              if holder(n) == 0 then return assign(n, id, 1) end
            end
          elseif change == 'CANCEL' then return assign(number, 0, -1)
          else
            local now = holder(number)
            if change == 'FREE' then
              if now == id then return assign(number, 0, 1) end
            elseif now <= 0 then return assign(number, -1 - now, 1) end
          end
          return -1""");

  private final IntFunction<ValkeyLink> links;

  ValkeyScripts(List<Address> primaries) {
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

  @Override
  byte[] read(Request request) {
    ValkeyLink link = links.apply(request.id());
    return link.session(link.read(request).replies().get(0), request);
  }

  @Override
  Changed advance(Request request, long old, long code) {
    ValkeyLink link = links.apply(request.id());
    String key = sessionKey(request.id());
    long nowMillis = System.currentTimeMillis();
    link.send(
        Command.BITFIELD,
        key,
        "INCRBY",
        "i64",
        0,
        1,
        "SET",
        "i64",
        "#1",
        nowMillis,
        "SET",
        "i64",
        "#2",
        request.step());
    link.read(request);
    if (old != code) {
      link.call(REPLACE_IN_CART, 1, key, old, code);
    }
    List<Object> replies = link.commit();
    return new Changed(
        link.session(replies.get(1), request), old != code && replies.get(2).equals(1L));
  }

  @Override
  int changeSeatMap(int train, Change change, int number, int id) {
    ValkeyLink link = links.apply(train);
    link.call(CHANGE_SEAT_MAP, 1, seatMapKey(train), change, number, id);
    return Math.toIntExact((Long) link.commit().get(0));
  }
}
