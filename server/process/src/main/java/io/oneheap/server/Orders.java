package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import io.oneheap.replication.Replica;
import io.oneheap.replication.backup.Export;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's orders. Each is answered with true and its result, or with false and a
 * sentence that says why not.
 */
public final class Orders {
  /** Answered with a position that covers everything acknowledged so far, in any view. */
  static final int MARK = 60;

  /** Takes a heap and a position, the same each time. Answered with an {@link Export.Piece}. */
  static final int EXPORT = 61;

  /** Takes a server's index, or -1 for any. Answered with the index of the successor. */
  static final int SWITCH_OVER = 62;

  /** Takes a node's name or id. Answered with its id, and whether it has expired yet. */
  static final int EVICT = 63;

  private static final int LAST = 69;

  private final Replica replica;
  private final Supplier<Roster> roster;
  private final Supplier<@Nullable Active> currentActive;
  private final Map<Connection, Export> exports = new HashMap<>();

  Orders(Replica replica, Supplier<Roster> roster, Supplier<@Nullable Active> currentActive) {
    this.replica = replica;
    this.roster = roster;
    this.currentActive = currentActive;
  }

  public static byte[] switchOver(int successor) {
    return new Output().writeByte(SWITCH_OVER).writeSigned(successor).toArray();
  }

  public static byte[] evict(String node) {
    return new Output().writeByte(EVICT).writeText(node).toArray();
  }

  static boolean isOrder(byte[] frame) {
    return frame.length > 0 && frame[0] >= MARK && frame[0] <= LAST;
  }

  /** Throws {@link MalformedException} if the order is unknown or garbled. */
  void obey(Connection operator, Input order) {
    int tag = order.readByte();
    Active active = currentActive.get();
    Party party = operator.certified();
    if (party != null && party != Party.OPERATOR) { // A server may ask questions, and no more.
      refuse(operator, "That takes an operator's credentials.");
    } else if (tag == EXPORT) {
      export(operator, order.readFixed(), order.readVar());
    } else if (active == null) {
      refuse(operator, "It is no longer the active. Try again.");
    } else {
      switch (tag) {
        case MARK -> active.log.afterConfirmation(() -> mark(operator));
        case SWITCH_OVER -> handOver(operator, order.readSigned());
        case EVICT -> expel(operator, active, order.readText());
        default -> throw new MalformedException("an operator's order is unknown");
      }
    }
  }

  void closed(Connection operator) {
    Export export = exports.remove(operator);
    if (export != null) {
      export.close();
    }
  }

  private void mark(Connection operator) {
    answer(operator, out -> out.writeVar(replica.status().applied()));
  }

  private void export(Connection operator, long heap, long position) {
    if (heap != replica.heap()) {
      refuse(operator, "It holds another heap than the active.");
      return;
    }
    try {
      answer(
          operator, exports.computeIfAbsent(operator, o -> replica.export(position)).next()::write);
    } catch (IOException e) {
      refuse(operator, String.valueOf(e.getMessage()));
    }
  }

  private void handOver(Connection operator, long wanted) {
    OptionalInt successor = replica.handOver(index -> wanted < 0 || index == wanted);
    if (successor.isPresent()) {
      answer(operator, out -> out.writeVar(successor.getAsInt()));
    } else {
      refuse(
          operator,
          (wanted < 0 ? "No mirror is" : "That mirror is not")
              + " in step and reached by the nodes, so nothing was changed. See `oneheap status`.");
    }
  }

  private void expel(Connection operator, Active active, String node) {
    List<Incarnation> named =
        roster.get().live().stream()
            .filter(live -> live.name.equals(node) || Long.toHexString(live.id).equals(node))
            .toList();
    List<String> ids = named.stream().map(live -> Long.toHexString(live.id)).toList();
    if (named.size() == 1) {
      active.evict(named.get(0).id);
      answer(operator, out -> out.writeText(ids.get(0)).writeBoolean(false));
    } else if (named.size() > 1) {
      refuse(operator, "Several nodes have that name. Give one's id: " + String.join(", ", ids));
    } else if (node.matches("\\p{XDigit}{1,16}")
        && roster.get().hasExpired(Long.parseUnsignedLong(node, 16))) {
      answer(operator, out -> out.writeText(node).writeBoolean(true));
    } else {
      refuse(operator, "No node has that name or id. `oneheap nodes` lists them.");
    }
  }

  private static void answer(Connection operator, Consumer<Output> result) {
    Output out = new Output().writeBoolean(true);
    result.accept(out);
    operator.send(out.toArray());
  }

  private static void refuse(Connection operator, String reason) {
    operator.send(new Output().writeBoolean(false).writeText(reason).toArray());
  }
}
