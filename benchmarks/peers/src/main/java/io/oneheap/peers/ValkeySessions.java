package io.oneheap.peers;

import io.oneheap.protocol.net.Address;
import io.oneheap.web.WebSessions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.RedisTemplate;
import org.springframework.data.redis.serializer.RedisSerializer;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.RedisSessionRepository;

/** Spring Session's default store for Redis, on Lettuce, once for each primary. */
final class ValkeySessions implements SessionRepository<Session> {
  private final List<SessionRepository<Session>> shards;

  ValkeySessions(List<Address> primaries) {
    this.shards = primaries.stream().map(ValkeySessions::connect).toList();
  }

  @Override
  public Session createSession() {
    return shardOf(WebSessions.newId()).createSession();
  }

  @Override
  public void save(Session session) {
    shardOf(session.getId()).save(session);
  }

  @Override
  public @Nullable Session findById(String id) {
    return shardOf(id).findById(id);
  }

  @Override
  public void deleteById(String id) {
    shardOf(id).deleteById(id);
  }

  private SessionRepository<Session> shardOf(String id) {
    return shards.get(Math.floorMod(id.hashCode(), shards.size()));
  }

  @SuppressWarnings("unchecked") // Its class of session is not public, and it gets only its own.
  private static SessionRepository<Session> connect(Address primary) {
    LettuceConnectionFactory connections =
        new LettuceConnectionFactory(primary.host(), primary.port());
    connections.afterPropertiesSet();
    RedisTemplate<String, Object> template = new RedisTemplate<>();
    template.setKeySerializer(RedisSerializer.string());
    template.setHashKeySerializer(RedisSerializer.string());
    template.setConnectionFactory(connections);
    template.afterPropertiesSet();
    RedisSessionRepository sessions = new RedisSessionRepository(template);
    sessions.setSessionIdGenerator(WebSessions::newId);
    return (SessionRepository<Session>) (SessionRepository<?>) sessions;
  }
}
