package io.oneheap.stripe.locks;

import io.oneheap.protocol.Mode;
import io.oneheap.stripe.member.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes have each lock. A grant is an entry in its node's table and one in the index, which
 * names the node by its number. The index may lack {@link UnindexedReads}.
 */
public final class Holders {
  private static final int MANY_READERS = 12;

  private final IdIndex index = new IdIndex();
  private final UnindexedReads unindexed = new UnindexedReads(index);
  private final Int2ObjectOpenHashMap<NodeLocks> nodes = new Int2ObjectOpenHashMap<>();

  /** Locks whose several holders are known to be readers. One more need not look at them all. */
  private final LongSet onlyRead = new LongOpenHashSet();

  Holders() {}

  public long grants() {
    long grants = 0;
    for (NodeLocks node : nodes.values()) {
      grants += node.grantCount();
    }
    return grants;
  }

  public List<NodeLocks> grantees(long lock) {
    return Arrays.stream(numbers(lock)).mapToObj(this::node).toList();
  }

  NodeLocks add(NodeLocks node) {
    nodes.put(node.number(), node);
    return node;
  }

  /** Records a grant that a check-in declares. A new active takes millions, on trust. */
  public void claim(NodeLocks node, long lock, Mode mode, long token) {
    noteMode(lock, mode);
    // The token is the node's, since a later grant may have been lost with its connection.
    Mode recorded = Grant.mode(node.grants.put(lock, Grant.of(token, mode, mode)));
    if (recorded == Mode.NONE) {
      if (!unindexed.add(node, lock, mode)) {
        index.addInBulk(lock, node.number());
      }
    } else if (!mode.covers(recorded)) {
      node.grants.put(lock, Grant.of(token, recorded, mode));
    } else if (mode != recorded) {
      index.add(lock, node.number()); // Every writer is there.
    }
  }

  void indexSomeClaims() {
    unindexed.indexSome();
  }

  /** Loads a lock's entries into the processor's cache. The result means nothing. */
  long warm(NodeLocks node, long lock) {
    return index.warm(lock) + node.grants.warm(lock);
  }

  boolean isHeldAgainst(NodeLocks node, long lock, Mode mode) {
    int sole = mode == Mode.WRITE ? sole(lock) : index.sole(lock);
    if (sole == IdIndex.NONE || sole == node.number()) {
      return false;
    }
    if (mode == Mode.WRITE) {
      return true;
    }
    if (sole != IdIndex.SEVERAL) {
      return writes(sole, lock);
    }
    return !onlyRead.contains(lock) && hasOtherWriter(node, lock);
  }

  /** Several holders need not be readers: a node that rejoins may claim what its old self has. */
  private boolean hasOtherWriter(NodeLocks node, long lock) {
    int[] numbers = index.numbers(lock);
    for (int number : numbers) {
      if (number != node.number() && writes(number, lock)) {
        return true;
      }
    }
    if (numbers.length >= MANY_READERS && node.mode(lock) != Mode.WRITE) {
      onlyRead.add(lock);
    }
    return false;
  }

  boolean writes(int number, long lock) {
    return node(number).mode(lock) == Mode.WRITE;
  }

  private void noteMode(long lock, Mode mode) {
    if (mode == Mode.WRITE && !onlyRead.isEmpty()) {
      onlyRead.remove(lock);
    }
  }

  void grant(NodeLocks node, long lock, Mode mode, long token) {
    noteMode(lock, mode);
    node.grants.put(lock, Grant.of(token, mode, mode));
    index.add(lock, node.number());
  }

  void remove(NodeLocks node, long lock) {
    node.grants.remove(lock);
    index.remove(lock, node.number());
    if (!onlyRead.isEmpty() && index.sole(lock) != IdIndex.SEVERAL) {
      onlyRead.remove(lock);
    }
  }

  /** Forgets a node that has no grants left. */
  void forget(NodeLocks node) {
    nodes.remove(node.number());
  }

  Collection<NodeLocks> nodes() {
    return nodes.values();
  }

  int[] numbers(long lock) {
    unindexed.complete(lock);
    return index.numbers(lock);
  }

  /** See {@link IdIndex#sole}. */
  int sole(long lock) {
    unindexed.complete(lock);
    return index.sole(lock);
  }

  NodeLocks node(int number) {
    return Objects.requireNonNull(find(number));
  }

  @Nullable NodeLocks find(int number) {
    return nodes.get(number);
  }
}
