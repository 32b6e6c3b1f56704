package com.larkspur.bench.shop;

import com.larkspur.Page;
import com.larkspur.Seat;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Function;

/**
 * The shop's requests. Each returns once two servers have its change, and throws {@code
 * NoSuchElementException} for what does not exist. Thread-safe.
 */
public interface Storefront {
  /** Does nothing if the basket is open already. */
  void open(Basket basket);

  boolean isOpen(int id);

  /** Returns false if it was not open. */
  boolean close(int id);

  void addTrain(int number);

  /** Locks a basket, changes it and shows it. */
  void edit(int id, Edit edit, Page page);

  /** Holds a seat for a basket, unless that or the train is full. */
  Optional<Seat> hold(int id, Seat preferred, boolean expires, Page page);

  void release(int id, Seat seat, Page page);

  /** Reads a train under its lock. */
  <T> T withTrain(int number, Function<Train, T> reader);

  /** Takes no lock, and may be stale. */
  int freeCount(int train);

  void addFare(int fare, BigDecimal price);

  void raiseFare(int fare, BigDecimal rise);

  /** Takes no lock, and may be stale. */
  BigDecimal fare(int fare);
}
