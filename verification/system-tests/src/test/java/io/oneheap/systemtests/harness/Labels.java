package io.oneheap.systemtests.harness;

/** Has a shareable array whose element class no other package can name. */
public final class Labels {
  static final class Label {}

  public final Label[] all = {new Label()};

  public boolean has(Label label) {
    return label != null;
  }
}
