package io.oneheap.protocol.operator;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import java.util.List;

/**
 * What one server tells an operator about itself.
 *
 * @param role {@code active}, {@code mirror}, or a word for why it is neither, such as {@code
 *     recovering}
 * @param level its stripe's, as far as it has applied the log
 * @param heap its {@link StripeId}, or 0 if the server has none yet
 * @param stripe its stripe's index in {@code stripes}
 * @param self its index in {@link #servers}
 * @param lacksData whether it is an active that serves no node, because another stripe has seen
 *     data that its own stripe does not have
 * @param warnings what an operator should look into, such as a failing disk
 */
public record ServerStatus(
    String role,
    Release release,
    int level,
    long pid,
    long cpuNanos,
    long heap,
    long view,
    int stripe,
    int self,
    StripeList stripes,
    Log log,
    Contents contents,
    Counters counters,
    boolean lacksData,
    List<String> warnings) {
  /** What to tell an operator about {@link #lacksData}. */
  public static final String LACKS_DATA =
      "lacks data that another stripe has seen it save, so it serves no node. Stop all its servers, and then start them on their latest directories. If those are lost, restore the whole heap from a backup, or accept the loss with `oneheap recover`.";

  /**
   * How far the server's log has got.
   *
   * @param lastPosition the last record that it has
   * @param savedPosition the last record that it knows to be saved, and has applied
   * @param catchUp its progress in words while it catches up, and otherwise empty
   */
  public record Log(long lastPosition, long savedPosition, String catchUp) {}

  /**
   * What the server holds.
   *
   * @param nodes the live incarnations
   * @param grants the locks that are lent or awaited; only an active has any
   */
  public record Contents(
      long nodes, long objects, long storeBytes, long capacityBytes, long grants) {}

  /** Totals since the process started. Bytes include frame headers. Only an active runs cycles. */
  public record Counters(
      long batches,
      long grants,
      long recalls,
      long nodeBytesSent,
      long nodeBytesReceived,
      long peerBytesSent,
      long peerBytesReceived,
      long garbageCycles,
      long freedObjects) {}

  public Topology topology() {
    return stripes.topology();
  }

  /** Returns whether its stripe was made to be added to a heap, and has not been yet. */
  public boolean awaitsAdding() {
    return StripeId.isAdded(heap) && stripes.edition() == 0;
  }

  public boolean isRemoved() {
    return !stripes.isKnown() && stripes.edition() > 0;
  }

  /** Returns all the servers of its stripe. */
  public List<Address> servers() {
    return topology().servers(stripe);
  }

  public boolean isActive() {
    return role.equals("active");
  }

  /** Returns whether the server counts as a copy of the heap: it is the active or a mirror. */
  public boolean isInStep() {
    return isActive() || role.equals("mirror");
  }

  public void write(Output out) {
    release.write(out.writeText(role)).writeVar(level).writeVar(pid).writeVar(cpuNanos);
    stripes.write(out.writeFixed(heap).writeVar(view).writeVar(stripe).writeVar(self));
    out.writeVar(log.lastPosition).writeVar(log.savedPosition).writeText(log.catchUp);
    out.writeVar(contents.nodes).writeVar(contents.objects).writeVar(contents.storeBytes);
    out.writeVar(contents.capacityBytes).writeVar(contents.grants);
    out.writeVar(counters.batches).writeVar(counters.grants).writeVar(counters.recalls);
    out.writeVar(counters.nodeBytesSent).writeVar(counters.nodeBytesReceived);
    out.writeVar(counters.peerBytesSent).writeVar(counters.peerBytesReceived);
    out.writeVar(counters.garbageCycles).writeVar(counters.freedObjects).writeBoolean(lacksData);
    Reply.writeList(out, warnings, (warning, to) -> to.writeText(warning));
  }

  static ServerStatus read(Input in) {
    return new ServerStatus(
        in.readText(),
        Release.read(in),
        Release.readLevel(in),
        in.readVar(),
        in.readVar(),
        in.readFixed(),
        in.readVar(),
        in.readInt(Integer.MAX_VALUE),
        in.readInt(Integer.MAX_VALUE),
        StripeList.read(in),
        new Log(in.readVar(), in.readVar(), in.readText()),
        new Contents(in.readVar(), in.readVar(), in.readVar(), in.readVar(), in.readVar()),
        new Counters(
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar(),
            in.readVar()),
        in.readBoolean(),
        Reply.readList(in, Input::readText));
  }
}
