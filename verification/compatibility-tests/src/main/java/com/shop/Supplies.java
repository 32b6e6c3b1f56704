package com.shop;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Makes the JDK's objects in woven code, which gets the agent's subclasses. */
public final class Supplies {
  private Supplies() {}

  public static List<String> list() {
    return new ArrayList<>();
  }

  public static Lock lock() {
    return new ReentrantLock();
  }
}
