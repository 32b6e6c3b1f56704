package io.oneheap.bench.workload;

/** The kinds of request and of chore whose latencies are reported apart. */
public enum RequestClass {
  READ("read", 1),
  CHANGE("change", 1),
  SEAT("seat", 2),
  AWAY_READ("awayRead", 1),
  AWAY_CHANGE("awayChange", 1),
  AWAY_SEAT("awaySeat", 2),
  /** It waits for a provider, so it is in the rates, but not in the overall latencies. */
  PAYMENT("payment", 1),
  CREATE("create", 1),
  REMOVE("remove", 1),
  HOT("hot", 1),
  HIT("hit", 0),
  MISS("miss", 0),
  FARE_CHANGE("fareChange"),
  NOTICE_READ("noticeRead"),
  NOTICE_CHANGE("noticeChange"),
  SCAN("scan");

  private final String label;
  private final int acquisitions;
  private final boolean isChore;

  RequestClass(String label, int acquisitions) {
    this.label = label;
    this.acquisitions = acquisitions;
    this.isChore = false;
  }

  RequestClass(String label) {
    this.label = label;
    this.acquisitions = 0;
    this.isChore = true;
  }

  public String label() {
    return label;
  }

  /** The locks that one request takes, or in a product without locks would. */
  public int acquisitions() {
    return acquisitions;
  }

  /** Chores are in none of the overall rates and latencies, though their costs are. */
  public boolean isChore() {
    return isChore;
  }
}
