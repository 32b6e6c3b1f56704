package io.oneheap.stripe.core;

import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.ListNews;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.replication.Replica;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.link.AcceptedLinks;
import io.oneheap.stripe.link.Witnesses;
import io.oneheap.stripe.session.ActiveView;
import io.oneheap.stripe.session.PeerSession;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the other stripes' hellos, and judges by them whether this server's data is whole. */
final class PeerGreetings {
  final AcceptedLinks links;
  private final Witnesses witnesses = new Witnesses();
  private final SavedState saved;
  private final Supplier<Role> role;
  private final Supplier<@Nullable ActiveView> currentActive;
  private OptionalLong announcedInUse = OptionalLong.empty();
  private long announcedEra;
  private boolean announcedRelease;

  /** {@code greeted} hears each hello before it is answered. */
  PeerGreetings(
      SavedState saved,
      Supplier<Role> role,
      Supplier<@Nullable ActiveView> currentActive,
      Consumer<Hello> greeted) {
    this.saved = saved;
    this.role = role;
    this.currentActive = currentActive;
    Consumer<Hello> heard = witnesses::heard;
    this.links =
        new AcceptedLinks(
            saved.knownStripes(), this::answer, heard.andThen(greeted), this::session);
  }

  void tick(long elapsedNanos) {
    links.tick(elapsedNanos);
    witnesses.tick(elapsedNanos);
  }

  /** A mirror's active has waited for the witnesses, so a failover need not. */
  void trustIfMirror(Replica replica) {
    if (witnesses.areAwaited() && replica.status().phase() == ReplicaStatus.Phase.MIRROR) {
      witnesses.stopAwaiting();
    }
  }

  /**
   * Returns whether the active has heard so many other stripes, and lacks nothing that they saw.
   */
  boolean isTrusted(int others) {
    if (witnesses.haveHadTheirSay(saved.knownStripes(), others)) {
      witnesses.stopAwaiting(); // A stripe that is added later has seen nothing.
    }
    return !witnesses.areAwaited() && !lacksData();
  }

  boolean lacksData() {
    ActiveView active = currentActive.get();
    return active != null
        && (active.inUse.hasLostItsData()
            || witnesses.count(saved.knownStripes(), seen -> !saved.includes(seen)) > 0);
  }

  /** The others hear of an era's first change at once, and of the rest with each hello. */
  void announceChanges() {
    long era = currentActive.get() == null ? 0 : saved.progress().era();
    if (!announcedInUse.equals(stripesInUse())
        || announcedEra != era
        || announcedRelease != releasesLast()) {
      announcedInUse = stripesInUse();
      announcedEra = era;
      announcedRelease = releasesLast();
      links.roleChanged();
    }
  }

  private Hello answer(Hello caller) {
    Role own = role.get();
    ListNews news = saved.knownStripes().newsFor(caller.news().edition(), releasesLast());
    return new Hello(
        own.heap(), own.view(), own.active(), 0, stripesInUse(), saved.progress(), news);
  }

  private boolean releasesLast() {
    ActiveView active = currentActive.get();
    return active != null && active.edits.releasesLast();
  }

  private OptionalLong stripesInUse() {
    ActiveView active = currentActive.get();
    return active == null ? OptionalLong.empty() : OptionalLong.of(active.inUse.known());
  }

  private @Nullable ToPeer session(int stripe) {
    ActiveView active = currentActive.get();
    return active == null ? null : new PeerSession(active, stripe);
  }
}
