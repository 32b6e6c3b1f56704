package io.oneheap.systemtests.calls;

interface Summary {
  Stock stock();

  default String summary() {
    return Stock.describe(stock());
  }
}
