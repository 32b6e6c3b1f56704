package io.oneheap.admin.client;

import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Which partitions each active owned when it was asked. */
final class Placement {
  private final Map<Integer, Holdings> byStripe = new HashMap<>();
  private final int stripes;

  Placement(Actives actives) throws IOException {
    stripes = actives.stripes();
    for (int stripe : actives.serving()) {
      byStripe.put(stripe, actives.askInOwnTime(stripe, Request.holdings()));
    }
  }

  boolean owns(int stripe, long id) {
    Holdings holdings = byStripe.get(stripe);
    return holdings != null && holdings.owned().hold(id);
  }

  /** Returns whether each partition had one owner, and kept it until a later look. */
  boolean lastsUntil(Placement later) {
    Partitions all = Partitions.NONE;
    for (var stripe : byStripe.entrySet()) {
      Holdings then = stripe.getValue();
      Holdings now = later.byStripe.get(stripe.getKey());
      // One that has left and come back has another tenure.
      if (now == null
          || !now.owned().equals(then.owned())
          || then.tenures().newsIn(now.tenures()).stream().anyMatch(then.owned()::contains)
          || then.owned().stream().anyMatch(all::contains)) {
        return false;
      }
      all = all.plus(then.owned());
    }
    return byStripe.size() < stripes || all.equals(Partitions.ALL);
  }
}
