package io.oneheap.protocol.net;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The addresses that a process was given, and which heap answers at each. They need not agree,
 * since a lost server's address may have gone to another heap.
 *
 * <p>A heap accounts for an address if it answers there, or lists it as a present or a former one.
 * The process is meant for the heap that accounts for the most. Between equals, it is the one that
 * answers at more.
 */
public final class Seeds {
  private final List<Address> addresses;
  private final Map<Address, StripeList> answers = new LinkedHashMap<>();
  private final Comparator<StripeList> byFit =
      Comparator.comparingLong(this::accountedFor).thenComparingLong(this::answeredBy);

  public Seeds(List<Address> addresses) {
    this.addresses = addresses.stream().distinct().toList();
  }

  public List<Address> addresses() {
    return addresses;
  }

  /** Notes a server's list, if it is a seed and knows its heap. */
  public void heard(Address server, StripeList list) {
    if (addresses.contains(server) && list.isKnown()) {
      answers.put(server, list);
    }
  }

  /** Returns whether a heap fits so well that there is no need to wait for the other answers. */
  public boolean bearOut(StripeList list) {
    return accountedFor(list) == addresses.size();
  }

  /** Returns the first of the seeds whose heap fits best. */
  public Optional<Address> best() {
    return addresses.stream()
        .filter(answers::containsKey)
        .max(Comparator.comparing(answers::get, byFit));
  }

  /** Says so if another heap fits at least as well. The words follow a server's address. */
  public Optional<String> objectionTo(StripeList list) {
    return answers.entrySet().stream()
        .filter(other -> other.getValue().heap() != list.heap())
        .filter(other -> isRival(other.getValue(), list))
        .findFirst()
        .map(
            other ->
                ("holds the heap %016x, but %s holds the heap %016x. Give the addresses of one"
                        + " heap only")
                    .formatted(list.heap(), other.getKey(), other.getValue().heap()));
  }

  /**
   * Equals that list the same servers are one cluster with mixed directories. Its elections and its
   * list of stripes judge that, and name the remedy.
   */
  private boolean isRival(StripeList other, StripeList list) {
    int order = byFit.compare(other, list);
    return order > 0 || (order == 0 && !other.topology().equals(list.topology()));
  }

  private long accountedFor(StripeList list) {
    List<Address> present = list.topology().all();
    return addresses.stream()
        .filter(
            seed -> answersAt(seed, list) || present.contains(seed) || list.former().contains(seed))
        .count();
  }

  private long answeredBy(StripeList list) {
    return addresses.stream().filter(seed -> answersAt(seed, list)).count();
  }

  private boolean answersAt(Address seed, StripeList list) {
    StripeList answer = answers.get(seed);
    return answer != null && answer.heap() == list.heap();
  }
}
