package io.oneheap.protocol.net;

import java.util.Locale;

/** The role that a certificate gives its holder. */
public enum Party {
  SERVER,
  APPLICATION,
  OPERATOR,
  /** Reads metrics, probes and the console over HTTP. No server's own port admits it. */
  MONITOR;

  /** The role as a certificate's organisational unit names it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its file in a directory of credentials. */
  public String fileName() {
    return label() + ".pem";
  }
}
