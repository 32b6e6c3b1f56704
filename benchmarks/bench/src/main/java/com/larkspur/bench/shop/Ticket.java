package com.larkspur.bench.shop;

import com.larkspur.Seat;
import java.math.BigDecimal;

/** A held seat, as its basket lists it. One that {@code expires} was held with a scheduled task. */
public record Ticket(String reference, Seat seat, BigDecimal price, boolean expires) {}
