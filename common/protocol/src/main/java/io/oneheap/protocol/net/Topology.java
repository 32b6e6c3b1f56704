package io.oneheap.protocol.net;

import static java.util.stream.Collectors.joining;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A heap's stripes, and which of them owns each object and lock.
 *
 * @param stripes each stripe's servers as nodes reach them, in the same order everywhere
 */
public record Topology(List<List<Address>> stripes) {
  /** So many that a set of stripes still fits in the bits of a {@code long}. */
  public static final int MAX_STRIPES = Long.SIZE;

  private static final int MAX_SERVERS = 3;

  public Topology {
    stripes = stripes.stream().map(List::copyOf).toList();
    if (stripes.isEmpty() || stripes.size() > MAX_STRIPES) {
      throw new IllegalArgumentException(
          "A heap has from 1 to " + MAX_STRIPES + " stripes, not " + stripes.size() + ".");
    }
  }

  public static Topology oneStripe(List<Address> servers) {
    return new Topology(List.of(servers));
  }

  /** Parses each stripe's addresses, with a slash between stripes. */
  public static Topology parse(String text) {
    return new Topology(Arrays.stream(text.split("/", -1)).map(Address::parseAll).toList());
  }

  /** Returns every server, stripe by stripe. */
  public List<Address> all() {
    return stripes.stream().flatMap(List::stream).toList();
  }

  /** Returns the same stripes, with each server at another address. */
  public Topology map(UnaryOperator<Address> move) {
    return new Topology(
        stripes.stream().map(servers -> servers.stream().map(move).toList()).toList());
  }

  /** Returns only so many of the stripes. */
  public Topology first(int count) {
    return new Topology(stripes.subList(0, count));
  }

  /** Returns these stripes and one more. */
  public Topology with(List<Address> servers) {
    return new Topology(Stream.concat(stripes.stream(), Stream.of(servers)).toList());
  }

  public int count() {
    return stripes.size();
  }

  public List<Address> servers(int stripe) {
    return stripes.get(stripe);
  }

  public int stripeOf(long id) {
    return stripeOf(id, count());
  }

  /** Returns which of {@code count} stripes owns an object or a lock. */
  public static int stripeOf(long id, int count) {
    return count == 1 ? 0 : Ids.partition(id) % count;
  }

  public Output write(Output out) {
    out.writeVar(count());
    stripes.forEach(servers -> writeAddresses(out, servers));
    return out;
  }

  public static Topology read(Input in) {
    List<List<Address>> stripes = new ArrayList<>();
    for (int left = in.readInt(MAX_STRIPES); left > 0; left--) {
      stripes.add(readAddresses(in, MAX_SERVERS));
    }
    if (stripes.isEmpty()) {
      throw new MalformedException("the list of servers is empty");
    }
    return new Topology(stripes);
  }

  static Output writeAddresses(Output out, List<Address> addresses) {
    out.writeVar(addresses.size());
    addresses.forEach(address -> out.writeText(address.toString()));
    return out;
  }

  static List<Address> readAddresses(Input in, int most) {
    List<Address> addresses = new ArrayList<>();
    try {
      for (int left = in.readInt(most); left > 0; left--) {
        addresses.add(Address.parse(in.readText()));
      }
    } catch (IllegalArgumentException e) {
      throw new MalformedException("the list of servers is malformed");
    }
    return addresses;
  }

  /** Returns what {@link #parse} reads. */
  @Override
  public String toString() {
    return stripes.stream()
        .map(servers -> servers.stream().map(Address::toString).collect(joining(",")))
        .collect(joining("/"));
  }
}
