package io.oneheap.unwoven;

import io.oneheap.systemtests.shipping.InitialisersIT;

/** A class outside the named packages whose initialiser calls guarded code. */
public final class Outsider extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String TEXT = "noted: " + InitialisersIT.note("outside");

  public Outsider() {
    super(TEXT);
  }
}
