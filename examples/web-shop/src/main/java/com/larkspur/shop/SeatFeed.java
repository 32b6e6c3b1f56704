package com.larkspur.shop;

import io.oneheap.Heap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Sends one browser a train's seats whenever any node changes them. It keeps no thread. */
final class SeatFeed {
  /** Frees the watch of a browser that has left. One that is still there connects again. */
  private static final Duration LIFE = Duration.ofMinutes(5);

  private final SseEmitter browser = new SseEmitter(LIFE.toMillis());
  private final Train train;
  private final List<Ticket> mine;

  SeatFeed(Train train, List<Ticket> mine) {
    this.train = train;
    this.mine = mine;
  }

  SseEmitter start(Heap heap) {
    AutoCloseable watch = heap.watch(train, this::send);
    browser.onCompletion(() -> close(watch));
    browser.onTimeout(browser::complete);
    send(); // No call comes for what changed before the watch.
    return browser;
  }

  /** Synchronized, so that the first map cannot overtake a later one. */
  private synchronized void send() {
    List<Train.Seat> seats = train.seatsFor(mine);
    try {
      browser.send(seats);
    } catch (IOException | IllegalStateException ignored) {
      // The browser has left, so Spring has completed the emitter or soon will.
    }
  }

  private static void close(AutoCloseable watch) {
    try {
      watch.close();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
