package io.oneheap.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.oneheap.protocol.net.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;

/** One thread's connection to one primary. Commands are pipelined until their replies are read. */
final class ValkeyLink {
  private static final int LIMIT_MILLIS = 30_000;

  /** Tells this connection's locks from all others. */
  final byte[] token = bytes(UUID.randomUUID());

  private final Connection connection;
  private final List<Object> scriptHashes;
  private int pending;

  private ValkeyLink(Address primary, List<String> scripts) {
    connection =
        new Connection(
            new HostAndPort(primary.host(), primary.port()),
            DefaultJedisClientConfig.builder().timeoutMillis(LIMIT_MILLIS).build());
    scripts.forEach(script -> send(Command.SCRIPT, "LOAD", script));
    scriptHashes = replies();
  }

  /** Returns what gives the calling thread its link to the shard of a session or a train. */
  static IntFunction<ValkeyLink> byKey(List<Address> primaries, List<String> scripts) {
    ThreadLocal<List<ValkeyLink>> links =
        ThreadLocal.withInitial(
            () -> primaries.stream().map(one -> new ValkeyLink(one, scripts)).toList());
    return key -> links.get().get(key % primaries.size());
  }

  static String sessionKey(int id) {
    return "s" + id;
  }

  static String seatMapKey(int train) {
    return "m" + train;
  }

  ValkeyLink send(Command command, Object... arguments) {
    byte[][] encoded = new byte[arguments.length][];
    for (int i = 0; i < arguments.length; i++) {
      encoded[i] = bytes(arguments[i]);
    }
    connection.sendCommand(command, encoded);
    pending++;
    return this;
  }

  /** Sends a call of the script with this index. Its first {@code keys} arguments are keys. */
  ValkeyLink call(int script, int keys, Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(scriptHashes.get(script), keys));
    all.addAll(List.of(arguments));
    return send(Command.EVALSHA, all.toArray());
  }

  /** Sends a read of a session's head, or of all of it if the caller has no details. */
  ValkeyLink read(Store.Request request) {
    int last = request.cachedEdition() == 0 ? -1 : SessionBytes.HEAD_BYTES - 1;
    return send(Command.GETRANGE, sessionKey(request.id()), 0, last);
  }

  /** Takes the reply to {@link #read}, and reads all of the session if the details have changed. */
  byte[] session(Object reply, Store.Request request) {
    byte[] session = Store.existing((byte[]) reply, "session", request.id());
    boolean enough =
        session.length > SessionBytes.HEAD_BYTES
            || SessionBytes.edition(session) == request.cachedEdition();
    return enough ? session : get(sessionKey(request.id()), "session", request.id());
  }

  byte[] get(String key, String kind, int number) {
    return Store.existing((byte[]) send(Command.GET, key).replies().get(0), kind, number);
  }

  /** Like {@link #replies}, but returns only once the replica has all that was sent. */
  List<Object> commit() {
    List<Object> replies = send(Command.WAIT, 1, LIMIT_MILLIS / 2).replies();
    if (!replies.get(replies.size() - 1).equals(1L)) {
      throw new IllegalStateException("The replica is behind");
    }
    return replies;
  }

  List<Object> replies() {
    int count = pending;
    pending = 0;
    List<Object> replies = connection.getMany(count);
    for (Object reply : replies) {
      if (reply instanceof RuntimeException failure) {
        throw failure;
      }
    }
    return replies;
  }

  private static byte[] bytes(Object value) {
    return value instanceof byte[] raw ? raw : value.toString().getBytes(ISO_8859_1);
  }
}
