package io.oneheap.node.engine.link;

import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Seeds;
import io.oneheap.protocol.net.StripeList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the node's {@link Memberships} in line with the newest list of stripes that a server has
 * told it, and refuses servers that do not fit that list.
 *
 * <p>Scans and snapshots wait for every stripe that is counted. So a stripe that is added while the
 * node runs is only dialled at first, and counts once its active is found, or it proves to be away.
 */
final class ListFollower {
  private final Memberships memberships;
  private final Seeds seeds;
  private boolean hasTriedSeeds;
  private @Nullable StripeList list;

  /** The id of the first stripe that this node checked in with, or 0. That fixes its heap. */
  private long firstStripeId;

  ListFollower(Memberships memberships, List<Address> seeds) {
    this.memberships = memberships;
    this.seeds = new Seeds(seeds);
  }

  /** See {@link Memberships#holdsBack}. */
  boolean holdsBack(Membership from, Role role, Runnable again) {
    Address server = from.link.noteRole();
    StripeList heard = role.stripes();
    if (firstStripeId != 0 || !heard.isKnown()) {
      return false;
    }
    seeds.heard(server, heard);
    hasTriedSeeds |= !memberships.get(0).link.awaitsAnyOf(seeds.addresses());
    Optional<String> doubt =
        hasTriedSeeds || seeds.bearOut(heard)
            ? seeds.objectionTo(heard)
            : Optional.of("answers, but the other servers have yet to say which heap they hold");
    doubt.ifPresent(state -> from.link.holdBack(state, again));
    return doubt.isPresent();
  }

  /** See {@link Memberships#onRole}. */
  boolean onRole(Membership from, Role role, Runnable ifOfThisHeap) {
    from.link.compareHeaps(role);
    if (isNews(from, role)) {
      adopt(role.stripes());
    }
    if (list != null && role.stripes().heap() == list.heap()) {
      ifOfThisHeap.run();
    }
    if (list == null && role.topology().count() > 1) {
      role.topology().all().forEach(from.link::addServer); // It knows no list, but these may.
      return false;
    } else if (!from.link.isListening()) {
      return false;
    }
    Optional<String> problem = misfit(from, role);
    problem.ifPresent(from.link::hangUp);
    if (problem.isPresent() || !from.link.onRole(role)) {
      return false;
    }
    firstStripeId = firstStripeId == 0 ? role.heap() : firstStripeId;
    memberships.countUpTo(from.stripe);
    return true;
  }

  boolean lists(int stripe) {
    return list != null && list.has(stripe);
  }

  private boolean isNews(Membership from, Role role) {
    StripeList heard = role.stripes();
    if (list == null || !heard.isKnown()) {
      return heard.isKnown();
    }
    return heard.heap() == list.heap()
        ? heard.edition() > list.edition()
        : firstStripeId == 0 && role.active() && role.stripe() == from.stripe;
  }

  private Optional<String> misfit(Membership from, Role role) {
    StripeList heard = role.stripes();
    if (list == null) {
      return Optional.empty();
    } else if (role.stripe() != from.stripe
        || (heard.isKnown() && heard.heap() != list.heap() && heard.count() != list.count())) {
      return Optional.of(
          ("serves stripe %d of %d, where this node expects stripe %d of %d. Give every server"
                  + " the same list of stripes, and if the heap is a new one, restart this node")
              .formatted(role.stripe(), heard.count(), from.stripe, list.count()));
    }
    // Each link refuses a change of its own stripe's id.
    return firstStripeId != 0 && role.heap() != 0 && list.id(from.stripe) != firstStripeId
        ? list.mismatch(role.heap(), from.stripe)
        : Optional.empty();
  }

  private void adopt(StripeList next) {
    StripeList old = list;
    list = next;
    int kept = 1;
    while (old != null && isSameStripe(old, next, kept)) {
      kept++;
    }
    for (int stripe = old == null ? 0 : old.count() - 1; stripe >= kept; stripe--) {
      memberships.remove(stripe);
    }
    if (firstStripeId == 0 && next.isStriped() && (old == null || !isSameStripe(old, next, 0))) {
      memberships.get(0).link.replaceServers(next.topology().servers(0));
    }
    for (int stripe = 0; stripe < next.count(); stripe++) {
      if (stripe < kept) {
        followServers(old, next, stripe);
      } else {
        memberships.dial(stripe, next.topology().servers(stripe));
      }
    }
    if (firstStripeId == 0) {
      memberships.countUpTo(next.count() - 1);
    }
    memberships.describeAs(next);
  }

  /** Until the first check-in, a membership is no more than its addresses. */
  private boolean isSameStripe(StripeList old, StripeList next, int stripe) {
    return old.has(stripe)
        && next.has(stripe)
        && (firstStripeId == 0
            ? old.topology().servers(stripe).equals(next.topology().servers(stripe))
            : old.id(stripe) == next.id(stripe));
  }

  /** A seed stays unless it is known to be wrong, since it may be the only route to its server. */
  private void followServers(@Nullable StripeList old, StripeList next, int stripe) {
    List<Address> servers = next.topology().servers(stripe);
    Set<Address> wrong = new HashSet<>(next.former());
    wrong.addAll(next.topology().all());
    servers.forEach(wrong::remove);
    StripeLink link = memberships.get(stripe).link;
    if (link.dropServers(wrong)
        || (old != null && !old.topology().servers(stripe).equals(servers))) {
      servers.forEach(link::addServer);
    }
  }

  /** Runs the timers of the stripes that do not count yet. */
  void tick() {
    for (Membership added : uncounted()) {
      added.tick();
      if (added.lease.isAway()) {
        memberships.countUpTo(added.stripe);
      }
    }
  }

  List<Membership> uncounted() {
    return list == null || list.count() == memberships.count()
        ? List.of()
        : IntStream.range(memberships.count(), list.count()).mapToObj(memberships::get).toList();
  }
}
