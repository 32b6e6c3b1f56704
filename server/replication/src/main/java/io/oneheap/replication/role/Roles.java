package io.oneheap.replication.role;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.election.Candidacy;
import io.oneheap.replication.election.ElectionTrigger;
import io.oneheap.replication.election.HandBack;
import io.oneheap.replication.election.SlowActiveDetector;
import io.oneheap.replication.election.VotingRight;
import io.oneheap.replication.election.Workload;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.LinkTable;
import io.oneheap.replication.link.Message;
import io.oneheap.replication.link.Message.Invite;
import io.oneheap.replication.link.Message.Offer;
import io.oneheap.replication.link.Message.Pong;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.link.Message.Vote;
import io.oneheap.replication.link.Message.VoteRequest;
import io.oneheap.replication.link.SelfReport;
import io.oneheap.replication.storage.DiskTrust;
import io.oneheap.replication.storage.IdentityWriter;
import io.oneheap.replication.storage.ReplicaStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's part in the stripe, from one start. It has at most one role, always in the view that
 * it has promised, and a higher view ends that role.
 *
 * <pre>
 * none      -> candidacy  enough peers have no leader either, and their logs are no further on
 * candidacy -> active     the votes are in, and its own is forced
 * candidacy -> none       the votes cannot come, or take too long
 * active    -> none       it yields
 * none      -> mirror     the view's owner makes an offer
 * mirror    -> candidacy  the active hands over to it
 * mirror    -> none       that link closes, or the owner stops leading
 * </pre>
 */
public final class Roles implements Link.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Roles.class);
  private static final long HUGE_BYTES = 1 << 20;
  private static final int FORCES_PER_BID = 4;

  /** Nobody else stands during a bid, so one slow write must not make it last. */
  private static final long LONGEST_BID_NANOS = 4_000_000_000L;

  private final ReplicaStorage storage;
  private final ReplicaContext context;
  private final IdentityWriter identity;
  private final LinkTable peers;
  private final VotingRight votingRight = new VotingRight();
  private final ElectionTrigger trigger;
  private final SlowActiveDetector slowActive;
  private final HandBack handBack;
  private final BooleanSupplier hasNodes;
  private @Nullable Candidacy candidacy;
  private @Nullable ActiveRole active;
  private @Nullable MirrorRole mirror;

  /** The candidate that gets this server's vote once the promise is forced. */
  private @Nullable Link owedVote;

  private long votedView;
  private boolean invited;

  /** What ended this server's last role, for the log. */
  private String whyAdrift = "it has met no active since it started";

  public Roles(ReplicaContext context, ReplicaStorage storage, BooleanSupplier hasNodes) {
    this.context = context;
    this.storage = storage;
    this.hasNodes = hasNodes;
    this.identity = storage.identity();
    this.peers = new LinkTable(context, identity, this);
    this.trigger = new ElectionTrigger(context);
    this.slowActive = new SlowActiveDetector(context.timing());
    this.handBack = new HandBack(context.timing());
  }

  public ReplicaStorage storage() {
    return storage;
  }

  /** Returns the role of active, if this server has it and serves. */
  public @Nullable ActiveRole serving() {
    return active != null && active.isServing() ? active : null;
  }

  /** Returns the latest answer to a ping from each peer that is up. */
  public List<Pong> pongs() {
    List<Pong> pongs = new ArrayList<>(2);
    for (Link link : peers.up()) {
      link.pings().answer().ifPresent(pongs::add);
    }
    return pongs;
  }

  public Link accept(Connection connection) {
    return peers.accept(connection);
  }

  @Override
  public void received(Link link, Message message) {
    if (message instanceof State state) {
      promise(state.report().view());
      votingRight.heard(link.peer(), state.report());
    } else if (message instanceof VoteRequest request) {
      if (promiseTo(link, request.view())
          && request.end().compareTo(storage.log().history().end()) >= 0
          && storage.mayLead(request.end())) {
        owedVote = link;
      }
    } else if (message instanceof Offer offer) {
      follow(link, offer);
    } else if (message instanceof Vote vote && candidacy != null) {
      candidacy.count(link, vote);
    }
    if (active != null) {
      active.received(link, message);
    } else if (mirror != null && mirror.link().equals(link)) {
      mirror.received(message);
      if (message instanceof Invite invite && invite.view() == identity.view()) {
        invited = true;
        handBack.invited(peers.up());
        if (invite.slow()) {
          slowActive.beginTrial();
        }
      }
    }
  }

  @Override
  public void receivedBlock(Link link, byte[] frame) {
    if (mirror != null && mirror.link().equals(link)) {
      mirror.receivedBlock(frame);
    }
  }

  public OptionalInt handOver(IntPredicate acceptable, boolean slow) {
    ActiveRole leader = serving();
    OptionalInt successor =
        leader == null
            ? OptionalInt.empty()
            : leader.handOver(acceptable, hasNodes.getAsBoolean(), slow);
    if (successor.isPresent()) {
      LOG.info(
          "{} hands over to {}", context.address(), context.servers().get(successor.getAsInt()));
      context.machine().deactivated();
    }
    return successor;
  }

  public void standAgain() {
    invited |= serving() != null;
  }

  public void tick(Workload workload, int preferred, int heir, List<Integer> ranking) {
    trigger.rank(ranking);
    if (active != null) {
      active.nameHeir(heir);
    }
    peers.tick();
    storage.tick(active != null);
    handOverIfSlow(workload, ranking);
    if (handBack.isDue(readyMirror(preferred), workload)) {
      handOver(index -> index == preferred, false);
    }
    Timing timing = context.timing();
    String reason = active == null ? null : active.tick(hasNodes.getAsBoolean());
    if (reason != null) {
      LOG.warn("{} yields view {}: {}", context.address(), identity.view(), reason);
      timing.strike();
      resign("it yielded, since " + reason);
    } else if (candidacy != null && timing.since(candidacy.startNanos()) > bidNanos()) {
      timing.strike();
      resign("its last bid got no answer in time");
    }
  }

  /** Each vote is forced first, perhaps behind other writes, so slow disks need a longer bid. */
  private long bidNanos() {
    long patienceNanos = context.timing().patienceNanos();
    long forcesNanos = FORCES_PER_BID * storage.log().lastWriteNanos();
    return Math.max(patienceNanos, Math.min(forcesNanos, LONGEST_BID_NANOS));
  }

  private void handOverIfSlow(Workload workload, List<Integer> ranking) {
    List<Link> links = peers.up();
    links.removeIf(link -> !link.isTold());
    slowActive.measure(storage.log(), links, context.uptime().get().millis());
    workload.advance(context.timing().clockNanos());
    String reason = serving() == null ? null : slowActive.judge(links, workload);
    if (reason != null
        && ranking.stream().anyMatch(best -> handOver(index -> index == best, true).isPresent())) {
      context.warnings().report("slow", "This server gave up the role of active: " + reason + ".");
    }
  }

  /** Returns the link to a server, if this one serves with both mirrors and that one is prompt. */
  private @Nullable Link readyMirror(int server) {
    ActiveRole leader = serving();
    if (server < 0 || leader == null || leader.mirrorsInStep() < 2) {
      return null;
    }
    List<Link> links = peers.up();
    return links.stream()
        .filter(link -> link.peer() == server && !slowActive.isSlow(link, links))
        .findAny()
        .orElse(null);
  }

  /** Does all that has become possible. The disk is given its work before the network. */
  public void flush() {
    List<Link> links = peers.up();
    settleRole();
    if (active != null) {
      active.save();
      ship(active, links); // The disks work on this pass's records while it applies earlier ones.
    } else if (mirror != null) {
      mirror.flush(); // The active waits for this answer, so it goes before applying.
      storage.flush();
    }
    storage.apply();
    if (active != null && active.startServing()) {
      LOG.info("{} is active in view {}", context.address(), identity.view());
      context.machine().activated(identity.view());
    }
    if (active != null) {
      active.seal();
    }
    State state = state(links);
    if (storage.isLoaded()
        && (invited || trigger.shouldStand(state, links, peers.inTouchNanos()))
        && storage.mayLead(state.end())) {
      stand(links);
    } else {
      peers.tell(state);
    }
    storage.flush();
    if (active != null) {
      active.send(links);
    }
    storage.advanceCheckpoint(serving() != null && slowActive.isSuspect());
  }

  private void ship(ActiveRole leader, List<Link> links) {
    if (leader.isServing() && leader.seal()) {
      leader.send(links);
      storage.flush();
    }
    // Mirrors that learnt of a huge record only after this server had applied it would then stall
    // the log for as long again.
    if (leader.isServing()
        && storage.saved() - storage.applier().applied().position() > HUGE_BYTES) {
      State state = state(links);
      links.forEach(link -> link.tellNow(state));
    }
  }

  /** Returns what has been found damaged beyond mending, if anything. */
  public @Nullable String damage() {
    return active != null && active.isBeyondMending()
        ? "the log's tail is damaged"
        : storage.applier().damage();
  }

  public void close() {
    resign("it is stopping");
    peers.close();
    storage.close();
  }

  public ReplicaStatus status() {
    long doneBytes = 0;
    long totalBytes = 0;
    if (storage.applier().needsSnapshot()) {
      doneBytes = storage.applier().restoredBytes();
      totalBytes = storage.snapshots().latest().bytes();
    } else if (mirror != null && mirror.catchUpTotalBytes() > 0) {
      doneBytes = mirror.catchUpDoneBytes();
      totalBytes = mirror.catchUpTotalBytes();
    }
    List<Link> links = peers.up();
    List<String> troubles = new ArrayList<>(context.warnings().recent());
    trigger.awaited(state(links).report(), links).ifPresent(troubles::add);
    if (mirror != null) {
      mirror.lagWarning().ifPresent(troubles::add);
    }
    return new ReplicaStatus(
        phase(),
        identity.heap(),
        identity.view(),
        storage.log().end(),
        storage.log().forced(),
        storage.saved(),
        storage.applier().applied().position(),
        storage.snapshots().position(),
        doneBytes,
        totalBytes,
        active == null ? 0 : active.mirrorsInStep(),
        active != null && active.areMirrorsApart(),
        storage.freeBytes(),
        storage.isLow(),
        List.copyOf(troubles));
  }

  private Phase phase() {
    if (!votingRight.isGood() || peers.isReplaced()) {
      return Phase.RECOVERING;
    }
    return serving() != null ? Phase.ACTIVE : mirror != null ? Phase.MIRROR : Phase.ELECTING;
  }

  private State state(List<Link> links) {
    boolean leading = active != null || candidacy != null;
    boolean led = false;
    int goodPeers = 0;
    for (Link link : links) {
      led |= leads(link);
      goodPeers += link.report().good() ? 1 : 0;
    }
    boolean fit =
        storage.isLoaded()
            && storage.couldApplyAllSoon()
            && storage.log().stalledNanos() < context.timing().patienceNanos();
    SelfReport report =
        new SelfReport(
            identity.heap(),
            identity.view(),
            votingRight.isGood(),
            identity.trust(),
            leading,
            !leading && !led,
            fit,
            hasNodes.getAsBoolean(),
            goodPeers);
    return new State(report, storage.log().history().end(), storage.saved(), storage.keepFrom());
  }

  private boolean leads(Link link) {
    return link.isUp() && link.report().leading() && link.report().view() == identity.view();
  }

  private void settleRole() {
    if (owedVote != null && identity.isForced()) {
      votedView = identity.view();
      owedVote.send(vote());
      owedVote = null;
    }
    if (peers.isReplaced()) {
      resign("another process has its place");
    } else if (mirror != null && !leads(mirror.link())) {
      resign(howLost(mirror.link()));
    } else if (candidacy != null && candidacy.isWon()) {
      becomeActive(candidacy);
    } else if (candidacy != null && candidacy.isHopeless()) {
      resign("its last bid could not get the votes");
    }
  }

  private static String howLost(Link leader) {
    String who = "the active " + leader.address();
    if (leader.fellSilent()) {
      return who + " was silent for " + TimeUnit.NANOSECONDS.toMillis(leader.silentNanos()) + " ms";
    }
    return leader.isClosed() ? "the connection to " + who + " closed" : who + " gave up the role";
  }

  // A winner's log holds all that is saved, so once that is on its disk it has caught up.
  private void becomeActive(Candidacy won) {
    if (!votingRight.isGood() && storage.log().forced() < storage.log().end()) {
      return;
    }
    if (identity.trust() == DiskTrust.PARTIAL) {
      identity.setTrust(DiskTrust.WHOLE);
    }
    if (identity.isForced()) {
      active = new ActiveRole(context, storage, won);
      candidacy = null;
      votingRight.caughtUp();
    }
  }

  private void stand(List<Link> links) {
    long next = identity.view() + 1;
    long view = next + Math.floorMod(context.self() - next, context.servers().size());
    String why = invited ? "the active is handing over" : whyAdrift;
    LOG.info("{} stands for view {}: {}", context.address(), view, why);
    promise(view);
    Candidacy bid = new Candidacy(context, vote(), storage.log().history().end(), links);
    candidacy = bid;
    peers.tell(state(links)); // First, so that no peer takes the new view for one with no leader.
    bid.requestVotes();
  }

  private void follow(Link link, Offer offer) {
    link.checkHeap(offer.heap());
    if (promiseTo(link, offer.view())) {
      if (offer.unanimous() && votedView == offer.view()) {
        votingRight.votedWithAll();
      }
      resign("it had a new offer");
      slowActive.forget();
      handBack.forget();
      mirror = new MirrorRole(context, storage, votingRight, link, offer);
      LOG.info("{} follows {} in view {}", context.address(), link.address(), offer.view());
    }
  }

  private Vote vote() {
    return new Vote(identity.view(), votingRight.isGood(), identity.trust());
  }

  /** Promises a view that a peer claims as its own, and returns whether it is the highest. */
  private boolean promiseTo(Link link, long view) {
    if (view == 0 || context.ownerOf(view) != link.peer()) {
      throw new MalformedException("it claimed a view that is not its own");
    }
    promise(view);
    return view == identity.view();
  }

  private void promise(long view) {
    if (view > identity.view()) {
      resign("another server's bid for view " + view + " brought it no active");
      owedVote = null;
      identity.setView(view);
    }
  }

  private void resign(String why) {
    whyAdrift = why;
    boolean served = serving() != null;
    if (active != null) {
      active.close();
    }
    if (mirror != null) {
      mirror.close();
    }
    invited = false;
    candidacy = null;
    active = null;
    mirror = null;
    if (served) {
      context.machine().deactivated();
    }
  }
}
