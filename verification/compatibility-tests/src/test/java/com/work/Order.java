package com.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A business object with fields, collections, an array and a monitor. */
final class Order {
  static final class Line {
    String product;
    int quantity;
    long cents;
  }

  long id;
  String customer;
  long totalCents;
  List<Line> lines = new ArrayList<>();
  Map<String, String> notes = new HashMap<>();
  int[] dailyViews = new int[7];

  static Order random(Random random) {
    Order order = new Order();
    order.id = random.nextLong();
    order.customer = "customer-" + random.nextInt(1000);
    order.notes.put("channel", random.nextBoolean() ? "web" : "shop");
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      Line line = new Line();
      line.product = "product-" + random.nextInt(500);
      line.quantity = 1 + random.nextInt(4);
      line.cents = random.nextInt(10_000);
      order.lines.add(line);
      order.dailyViews[random.nextInt(7)]++;
    }
    return order;
  }

  synchronized long price() {
    totalCents = 0;
    for (Line line : lines) {
      totalCents += line.quantity * line.cents;
    }
    return totalCents;
  }
}
