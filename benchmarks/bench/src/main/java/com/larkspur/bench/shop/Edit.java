package com.larkspur.bench.shop;

/** What a request can do to a basket alone. */
public enum Edit {
  NONE,
  NEXT_STEP,
  PREFERENCE,
  SEARCH,
  /** It waits for the payment's provider, with the basket locked. */
  PAYMENT
}
