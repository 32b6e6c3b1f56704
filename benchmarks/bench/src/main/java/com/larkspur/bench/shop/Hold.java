package com.larkspur.bench.shop;

import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A held seat, as its train lists it. */
public final class Hold {
  final String reference = UUID.randomUUID().toString();
  final Instant created = Instant.now();
  final int basket;
  final int seat;
  @Nullable Future<?> expiry;

  Hold(int basket, int seat) {
    this.basket = basket;
    this.seat = seat;
  }
}
