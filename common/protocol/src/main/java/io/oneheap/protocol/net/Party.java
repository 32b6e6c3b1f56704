package io.oneheap.protocol.net;

import io.oneheap.protocol.Greeting;
import java.util.Locale;

/** The role that a certificate gives its holder. */
public enum Party {
  SERVER(Greeting.SERVER),
  APPLICATION(Greeting.NODE),
  OPERATOR(Greeting.OPERATOR);

  private final Greeting greeting;

  Party(Greeting greeting) {
    this.greeting = greeting;
  }

  /** A server's console asks the others as an operator. It has all their data anyway. */
  public boolean mayGreetAs(Greeting claimed) {
    return claimed == greeting || (this == SERVER && claimed == Greeting.OPERATOR);
  }

  /** The role as a certificate's organisational unit names it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its file in a directory of credentials. */
  public String fileName() {
    return label() + ".pem";
  }
}
