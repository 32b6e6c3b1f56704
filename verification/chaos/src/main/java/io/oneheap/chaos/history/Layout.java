package io.oneheap.chaos.history;

import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where the load keeps its ledgers.
 *
 * @param stripeByLedger leaves out those whose stripe the load does not choose
 * @param tills the ledgers whose callers need no other stripe
 */
public record Layout(Map<Integer, Integer> stripeByLedger, Set<Integer> tills) {
  /** The known stripes of the ledgers that a call wrote. */
  public Stream<Integer> stripesWrittenBy(Call call) {
    return stripesOf(call.kind() == Kind.WRITE ? call.targets().stream() : Stream.empty());
  }

  /** The known stripes of the ledgers that a call read. */
  public Stream<Integer> stripesReadBy(Call call) {
    return stripesOf(
        call.kind().usesLedgers() ? call.seen().stream().map(Sighting::target) : Stream.empty());
  }

  public boolean isAtTill(Call call) {
    return call.kind() == Kind.WRITE && tills.contains(call.targets().get(0));
  }

  private Stream<Integer> stripesOf(Stream<Integer> ledgers) {
    return ledgers.flatMap(ledger -> Stream.ofNullable(stripeByLedger.get(ledger))).distinct();
  }
}
