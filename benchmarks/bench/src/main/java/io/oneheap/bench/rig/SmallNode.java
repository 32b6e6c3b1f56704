package io.oneheap.bench.rig;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Address;
import io.oneheap.transport.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A real node with no agent, of which one JVM can hold hundreds. It has what a busy node has on one
 * stripe: a read grant for each session's key, copies of the sessions, and every second one's lock.
 */
final class SmallNode {
  private static final int SESSIONS_PER_BATCH = 250;
  private static final int TYPE = 1;

  /** Only this node changes a session, so it knows what the count must be. */
  private static final class Session {
    final Handle key;
    final Handle head;
    long count;

    Session(Handle key, Handle head) {
      this.key = key;
      this.head = head;
    }
  }

  private final int index;
  private final Node node;
  private final List<Session> sessions = new ArrayList<>();

  private SmallNode(int index, NodeSettings settings) {
    this.index = index;
    node = Node.connect(settings);
  }

  static SmallNode join(String addresses, Security security, int index) {
    Duration limit = Duration.ofSeconds(60);
    List<Address> servers = Address.parseAll(addresses);
    return new SmallNode(
        index, new NodeSettings(servers, 1L << 30, limit, limit, "node " + index, security, limit));
  }

  /** The sessions hang from a well-known object, so that they are no garbage. */
  void load(int count, int parts) {
    Strand strand = node.strand();
    int partition = index % Ids.PARTITIONS;
    Handle root = node.create(Ids.of(Ids.WELL_KNOWN_SERIALS - 1 - index, partition), TYPE);
    node.define(root, Slots.of(new Object[count]));
    while (sessions.size() < count) {
      node.acquire(strand, root, Mode.WRITE);
      do {
        Session session = new Session(anyBucket(), newObject(partition, parts));
        node.request(session.key, Mode.READ);
        if (sessions.size() % 2 == 0) {
          node.request(session.head, Mode.WRITE);
        }
        node.set(strand, root, sessions.size(), session.head);
        sessions.add(session);
      } while (sessions.size() % SESSIONS_PER_BATCH != 0 && sessions.size() < count);
      node.release(strand, root);
    }
  }

  /** Ids are skipped so that each session has a run of its own, as in a map. */
  private Handle newObject(int partition, int parts) {
    long id = node.newId(partition);
    while (parts > 0 && Ids.placeInRun(id) != Ids.RUN_LENGTH - 2) {
      id = node.newId(partition);
    }
    Handle handle = node.create(id, TYPE);
    Object[] slots = new Object[1 + parts];
    slots[0] = 0L;
    for (int part = 1; part <= parts; part++) {
      slots[part] = newObject(partition, 0);
    }
    node.define(handle, Slots.of(slots));
    return handle;
  }

  private Handle anyBucket() {
    return node.handle(Ids.bucket(ThreadLocalRandom.current().nextLong()));
  }

  /** Looks up a session whose lock the node has, and changes it. One thread may call this. */
  void changeOwnSession() {
    Strand strand = node.strand();
    Session session = sessions.get(2 * ThreadLocalRandom.current().nextInt(sessions.size() / 2));
    node.acquire(strand, session.key, Mode.READ);
    node.read(strand, session.key);
    node.release(strand, session.key);
    node.acquire(strand, session.head, Mode.WRITE);
    Object found = node.read(strand, session.head).get(0);
    if (!Long.valueOf(session.count).equals(found)) {
      throw new IllegalStateException("A session has " + found + ", not " + session.count);
    }
    node.set(strand, session.head, 0, ++session.count);
    node.release(strand, session.head);
  }

  /** Takes and leaves a lock that no node has ever had. */
  void takeFreeLock() {
    Handle lock = anyBucket();
    node.acquire(node.strand(), lock, Mode.WRITE);
    node.release(node.strand(), lock);
  }

  long bytesSent() {
    return node.statistics().bytesSent();
  }
}
