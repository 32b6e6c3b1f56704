package io.oneheap.protocol.net;

import java.util.Arrays;
import java.util.List;

/** Where a server listens. */
public record Address(String host, int port) {
  public Address {
    if (host.isEmpty() || port < 1 || port > 65_535) {
      throw malformed(host + ":" + port);
    }
  }

  /** Parses {@code host:port}; an IPv6 host goes in brackets. */
  public static Address parse(String text) {
    String address = text.strip();
    if (!address.matches("(\\[[^\\]\\s]+]|[^:/\\s]+):\\d{1,5}")) {
      throw malformed(text);
    }
    int colon = address.lastIndexOf(':');
    return new Address(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  /** Parses addresses separated by commas or spaces. */
  public static List<Address> parseAll(String text) {
    return Arrays.stream(text.strip().split("[,\\s]+")).map(Address::parse).toList();
  }

  public boolean sharesHostWith(Address other) {
    return host.equalsIgnoreCase(other.host);
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(
        "\"" + text + "\" is not an address. Write host:port, such as 127.0.0.1:7800.");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
