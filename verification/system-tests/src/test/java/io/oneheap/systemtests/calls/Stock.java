package io.oneheap.systemtests.calls;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.io.Serializable;
import java.util.concurrent.Callable;

/** Two counts that one batch changes. Every rendering puts the gap between them. */
@SuppressWarnings("serial")
@JsonPropertyOrder({"free", "gap", "sold"})
public class Stock implements Serializable, Summary {
  public final Count free = new Count(100);
  public final Gap gap = new Gap();
  public final Count sold = new Count(0);

  /** A number in an object of its own. */
  public static class Count implements Serializable {
    public int value;

    Count(int value) {
      this.value = value;
    }

    @Override
    public String toString() {
      return Integer.toString(value);
    }
  }

  /** An unshared object that acts for the stock. */
  class Report {
    String text() {
      return describe(Stock.this);
    }
  }

  synchronized void sell() {
    free.value--;
    sold.value++;
  }

  synchronized int soldNow() {
    return sold.value;
  }

  String counts() {
    return free.value + Gap.cross() + " " + sold.value;
  }

  <T> T during(Callable<T> body) throws Exception {
    return body.call();
  }

  static String describe(Stock stock) {
    return stock.free.value + Gap.cross() + " " + stock.sold.value;
  }

  @Override
  public Stock stock() {
    return this;
  }

  @Override
  public String toString() {
    return "Stock(free=" + free.toString() + gap.toString() + ", sold=" + sold.toString() + ")";
  }
}
