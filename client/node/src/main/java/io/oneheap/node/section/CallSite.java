package io.oneheap.node.section;

import org.jspecify.annotations.Nullable;

/** Where one section is in the program, once a thread has had to find that out. Thread-safe. */
public final class CallSite {
  public volatile @Nullable String text;
}
