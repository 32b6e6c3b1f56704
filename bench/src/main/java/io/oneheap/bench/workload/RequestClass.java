package io.oneheap.bench.workload;

/** The kinds of request whose latencies are reported apart. */
public enum RequestClass {
  READ("read", 1),
  CHANGE("change", 1),
  SEAT("seat", 2),
  AWAY_READ("awayRead", 1),
  AWAY_CHANGE("awayChange", 1),
  AWAY_SEAT("awaySeat", 2),
  HOT("hot", 1);

  private final String label;
  private final int acquisitions;

  RequestClass(String label, int acquisitions) {
    this.label = label;
    this.acquisitions = acquisitions;
  }

  public String label() {
    return label;
  }

  /** The {@code synchronized} blocks that one request enters. */
  public int acquisitions() {
    return acquisitions;
  }
}
