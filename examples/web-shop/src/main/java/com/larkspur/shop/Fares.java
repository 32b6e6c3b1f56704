package com.larkspur.shop;

import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Service;

/** Stands for a slow pricing service. One node asks it, and all use the answer until it expires. */
@Service
public class Fares {
  /** A euro more for each seat that has been sold. */
  @Cacheable(cacheNames = "fares", key = "#train.number()", sync = true)
  public int of(Train train) {
    return train.baseFare() + train.sold().size();
  }
}
