package io.oneheap.replication.election;

/**
 * What the nodes ask of this server, and how they fare. It tells a sick active from one that has
 * too much to do: a sick one is slow at a load that it has carried promptly before.
 */
public final class Workload {
  /** With one node in twenty stalled now and then, the slowest 1% of calls show it. */
  private static final int COMPLAINING_SHARE = 20;

  /** Requests move less than this for each batch that they save, reads included. */
  private static final int USUAL_BYTES_PER_BATCH = 4 << 10;

  private final Rate batches = new Rate(2_000);
  private final Rate bytes = new Rate(4 << 20);
  private long advancedAtNanos;
  private long grants;
  private boolean saturated;
  private boolean nodesComplain;
  private boolean sharesMachine;

  /** Says whether the owner's thread has all the work that it can do. */
  public void setSaturated(boolean isSaturated) {
    saturated = isSaturated;
  }

  /** Gives the running totals of batches, and of bytes to and from nodes. */
  public void count(long batchCount, long byteCount) {
    batches.total = batchCount;
    bytes.total = byteCount;
  }

  /** Says how many nodes have lately found their link to this server worse than to the others. */
  public void setComplaints(int complaining, int nodes) {
    int enough = Math.max(nodes > 1 ? 2 : 1, nodes / COMPLAINING_SHARE);
    nodesComplain = complaining >= enough;
  }

  /** Says how many grants the nodes would have to claim from a successor. */
  public void setGrants(long count) {
    grants = count;
  }

  long grants() {
    return grants;
  }

  /** Says whether another stripe's active is on this server's machine. */
  public void setSharesMachine(boolean shares) {
    sharesMachine = shares;
  }

  public void advance(long nowNanos) {
    double seconds = (nowNanos - advancedAtNanos) / 1e9;
    advancedAtNanos = nowNanos;
    batches.advance(seconds);
    bytes.advance(seconds);
  }

  boolean isSaturated() {
    return saturated;
  }

  boolean sharesMachine() {
    return sharesMachine;
  }

  /** Returns whether any server could carry the load. */
  boolean isLight() {
    return batches.isLight() && bytes.isLight();
  }

  /**
   * Returns whether nodes read or write in bulk. That fills any link, and a full one loses and
   * delays every node's packets, just as a faulty one does.
   */
  boolean isBulky() {
    return bytes.perSecond - USUAL_BYTES_PER_BATCH * batches.perSecond > bytes.light;
  }

  boolean nodesComplain() {
    return nodesComplain;
  }

  /** Notes that this server is active and steadily prompt. */
  void carried() {
    batches.carried();
    bytes.carried();
  }

  boolean isMoreThanEverCarried() {
    return batches.isMoreThanEverCarried() || bytes.isMoreThanEverCarried();
  }

  /** How fast a total grows, averaged over about the last second. */
  private static final class Rate {
    private static final double NOISE = 1.15;

    long total;
    private final double light;
    private long lastTotal;
    private double perSecond;
    private double mostCarried;

    /** Any server can carry {@code light} a second. */
    Rate(double light) {
      this.light = light;
      mostCarried = light;
    }

    boolean isLight() {
      return perSecond <= light;
    }

    void advance(double seconds) {
      perSecond = (perSecond + (double) (total - lastTotal)) / (1 + Math.abs(seconds));
      lastTotal = total;
    }

    void carried() {
      mostCarried = Math.max(mostCarried, perSecond);
    }

    boolean isMoreThanEverCarried() {
      return perSecond > NOISE * mostCarried;
    }
  }
}
