package io.oneheap.protocol.net;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which stripes make up a heap, and where their servers are. Stripe 0 edits it, and every stripe
 * saves a copy. A heap that has never changed has saved none, and derives edition 0 from its ids.
 *
 * @param ids each stripe's {@link StripeId}. It is empty in what a server says while it does not
 *     know itself to be in a heap, and {@code topology} is then only what its settings say.
 * @param places the most stripes that the heap has ever had
 * @param isShrinking whether the last stripe takes no partition, and goes once nothing needs it
 * @param former addresses that servers have left, oldest first
 */
public record StripeList(
    long edition,
    Topology topology,
    List<Long> ids,
    int places,
    boolean isShrinking,
    List<Address> former) {

  private static final int MAX_FORMER = 3 * Topology.MAX_STRIPES;

  public StripeList {
    ids = List.copyOf(ids);
    former = List.copyOf(former.subList(Math.max(0, former.size() - MAX_FORMER), former.size()));
  }

  /** Returns the list that a stripe's heap was founded with, if its id and these settings tell. */
  public static StripeList founding(long id, Topology settings) {
    int count = StripeId.count(id);
    if (id == 0 || StripeId.isAdded(id) || count > settings.count()) {
      return unknown(0, settings);
    }
    List<Long> ids = IntStream.range(0, count).mapToObj(i -> StripeId.sibling(id, i)).toList();
    return new StripeList(0, settings.first(count), ids, count, false, List.of());
  }

  /** {@code edition} is 0 unless the server's stripe has been removed. */
  public static StripeList unknown(long edition, Topology settings) {
    return new StripeList(edition, settings, List.of(), settings.count(), false, List.of());
  }

  public boolean isKnown() {
    return !ids.isEmpty();
  }

  /** Returns the heap's id, which is that of its first stripe, or 0 if that is unknown. */
  public long heap() {
    return isKnown() ? ids.get(0) : 0;
  }

  public int count() {
    return topology.count();
  }

  public int founders() {
    return StripeId.count(heap());
  }

  public boolean has(int stripe) {
    return stripe < ids.size();
  }

  /** Returns the id of the stripe in a place, or 0 if there is none. */
  public long id(int stripe) {
    return has(stripe) ? ids.get(stripe) : 0;
  }

  /** Returns whether two ids are of different stripes of this heap. */
  public boolean areSiblings(long own, long other) {
    return other != own && other != 0 && id(StripeId.stripe(other)) == other;
  }

  /** Returns whether the rules for several stripes apply. Once they do, they always will. */
  public boolean isStriped() {
    return places > 1;
  }

  /** Like {@link StripeId#misplacement}, for a server that should hold one of these stripes. */
  public Optional<String> mismatch(long id, int stripe) {
    if (id == id(stripe)) {
      return Optional.empty();
    }
    String holds =
        StripeId.isAdded(id)
            ? "a stripe %d that is not part of the heap".formatted(stripe)
            : "stripe %d of the heap %016x, not of".formatted(stripe, StripeId.heap(id));
    String problem =
        ("holds %s %016x. If its address is wrong, correct it. If the stripe has lost its data,"
                + " restore the whole heap from a backup")
            .formatted(holds, heap());
    return StripeId.misplacement(id, stripe).or(() -> Optional.of(problem));
  }

  /** Returns the next edition, with one more stripe. So do the next three, each with its change. */
  public StripeList adding(long id, List<Address> servers) {
    List<Long> more = Stream.concat(ids.stream(), Stream.of(id)).toList();
    return new StripeList(
        edition + 1, topology.with(servers), more, Math.max(places, more.size()), false, former);
  }

  public StripeList shrinking(boolean shrinks) {
    return new StripeList(edition + 1, topology, ids, places, shrinks, former);
  }

  public StripeList withoutLast() {
    int last = count() - 1;
    return new StripeList(
        edition + 1,
        topology.first(last),
        ids.subList(0, last),
        places,
        false,
        formerAnd(topology.servers(last)));
  }

  public StripeList moving(Address from, Address to) {
    Topology moved = topology.map(server -> server.equals(from) ? to : server);
    return new StripeList(edition + 1, moved, ids, places, isShrinking, formerAnd(List.of(from)));
  }

  /**
   * Returns this edition as a server with these settings uses it. They say where each server is,
   * unless they lack it or name an address that it has left. So a stopped heap can still be moved
   * by editing its file.
   */
  public StripeList seenWith(Topology settings) {
    List<List<Address>> stripes = new ArrayList<>();
    List<Address> replaced = new ArrayList<>();
    for (int stripe = 0; stripe < count(); stripe++) {
      List<Address> servers = new ArrayList<>(topology.servers(stripe));
      List<Address> given = stripe < settings.count() ? settings.servers(stripe) : List.of();
      for (int i = 0; i < given.size() && given.size() == servers.size(); i++) {
        if (!former.contains(given.get(i)) && !given.get(i).equals(servers.get(i))) {
          replaced.add(servers.set(i, given.get(i)));
        }
      }
      // A recovery may leave a stripe with one server in place of three, or the reverse.
      boolean isResized = !given.isEmpty() && Collections.disjoint(given, former);
      stripes.add(isResized ? given : servers);
    }
    return new StripeList(
        edition, new Topology(stripes), ids, places, isShrinking, formerAnd(replaced));
  }

  /** Returns the same stripes after a recovery, given the new id of any. */
  public StripeList recovered(long newId) {
    List<Long> renewed = ids.stream().map(id -> StripeId.renewed(id, newId)).toList();
    return new StripeList(edition, topology, renewed, places, isShrinking, former);
  }

  private List<Address> formerAnd(List<Address> left) {
    return Stream.concat(former.stream().filter(one -> !left.contains(one)), left.stream())
        .toList();
  }

  public Output write(Output out) {
    topology.write(out.writeVar(edition)).writeBoolean(isKnown());
    ids.forEach(out::writeFixed);
    out.writeVar(places).writeBoolean(isShrinking);
    return Topology.writeAddresses(out, former);
  }

  public static StripeList read(Input in) {
    long edition = in.readVar();
    Topology topology = Topology.read(in);
    List<Long> ids = new ArrayList<>();
    for (int left = in.readBoolean() ? topology.count() : 0; left > 0; left--) {
      ids.add(in.readFixed());
    }
    int places = in.readInt(Topology.MAX_STRIPES);
    if (places < topology.count()) {
      throw new MalformedException("the list of stripes is malformed");
    }
    return new StripeList(
        edition, topology, ids, places, in.readBoolean(), Topology.readAddresses(in, MAX_FORMER));
  }
}
