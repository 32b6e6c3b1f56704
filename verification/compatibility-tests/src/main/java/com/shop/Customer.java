package com.shop;

import lombok.Builder;
import lombok.Data;
import lombok.Synchronized;

/** A class whose accessors, constructor and lock Lombok writes. */
@Data
@Builder
public class Customer {
  private final String name;
  private int visits;
  private int[] stamps;

  @Synchronized
  int visit() {
    setVisits(getVisits() + 1);
    getStamps()[0] = visits;
    return visits;
  }
}
