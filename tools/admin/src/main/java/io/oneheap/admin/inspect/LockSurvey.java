package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Deadlocks.Claim;
import io.oneheap.protocol.Incarnations;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.NodeReport.Occupant;
import io.oneheap.protocol.NodeReport.Use;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Who holds and awaits each lock that is in use, and which of those threads are deadlocked. */
public final class LockSurvey {
  /** A node, as {@link Nodes} names it. */
  public record NodeName(String id, String name) {}

  /**
   * A lock's id, what it belongs to, and its name if it is a named lock.
   *
   * @param about {@linkplain LockLabels which object} that is
   */
  public record Lock(String id, String owner, @Nullable String name, String about) {}

  /** A node that the stripe has lent a lock to, whether or not a thread is using it. */
  public record Grant(NodeName node, String mode) {}

  /** A thread that holds or awaits a lock, and for how long it has. */
  public record User(
      NodeName node,
      String thread,
      long threadId,
      String state,
      String mode,
      long ageMillis,
      List<String> stack) {}

  /** One lock, with its oldest holders and waiters first. */
  public record State(Lock lock, List<Grant> grants, List<User> holders, List<User> waiters) {}

  /** A step of a deadlock. The next step's thread is in this one's way. */
  public record Wait(User waiter, Lock lock) {}

  /** The starter's nodes take turns at sessions' clock and expiry. Quartz's show they are alive. */
  private static final Pattern OFFICES =
      Pattern.compile("([\\w.-]+::)?(web sessions/.*/(clock|expiry)|quartz/node [0-9a-f-]{36})");

  private final Actives actives;
  private final Browser browser;
  private final LockLabels labels;
  private final Nodes nodes;
  private final List<Claim> claims = new ArrayList<>();
  private final Map<Long, List<Claim>> byLock = new LinkedHashMap<>();

  /** The nodes must have been asked for their threads. */
  public LockSurvey(Actives actives, Browser browser, Nodes nodes) {
    this.actives = actives;
    this.browser = browser;
    this.labels = new LockLabels(actives, browser);
    this.nodes = nodes;
    for (Nodes.Node node : nodes.all()) {
      NodeReport report = node.report();
      for (Occupant thread : report == null ? List.<Occupant>of() : report.threads()) {
        thread.uses().forEach(use -> claims.add(new Claim(node, thread, use)));
      }
    }
    claims.sort(Comparator.comparingLong(claim -> -claim.use().ageNanos()));
    for (Claim claim : claims) {
      byLock.computeIfAbsent(claim.use().lock(), lock -> new ArrayList<>()).add(claim);
    }
  }

  /** Returns the locks that threads hold or await, by their oldest hold or wait. */
  public List<Long> inUse() {
    return List.copyOf(byLock.keySet());
  }

  /** Returns the name of a named lock that is in use, or null. */
  public @Nullable String nameOf(long lock) {
    return byLock.containsKey(lock) ? claimsOn(lock).get(0).use().name() : null;
  }

  /** Tells whether a lock is one that some node always holds, and the others await, by design. */
  public boolean isOffice(long lock) {
    String name = nameOf(lock);
    return name != null && OFFICES.matcher(name).matches();
  }

  public State state(long lock) throws IOException {
    List<Grant> grants =
        actives.askOwner(lock, Request.grantees(lock)).stream().map(this::grant).toList();
    return new State(describe(lock), grants, users(lock, true), users(lock, false));
  }

  public List<List<Wait>> deadlocks() throws IOException {
    List<List<Wait>> deadlocks = new ArrayList<>();
    for (List<Claim> cycle : Deadlocks.among(claims, nodes.spreadNanos())) {
      List<Wait> waits = new ArrayList<>();
      for (Claim wait : cycle) {
        waits.add(new Wait(user(wait), describe(wait.use().lock())));
      }
      deadlocks.add(waits);
    }
    return deadlocks;
  }

  /** Returns the nodes that did not answer, or had no room to tell of all their threads. */
  public List<NodeName> unseen() {
    return nodes.all().stream()
        .filter(node -> node.report() == null || node.report().omittedThreads() > 0)
        .map(node -> new NodeName(node.id(), node.name()))
        .toList();
  }

  private List<Claim> claimsOn(long lock) {
    return byLock.getOrDefault(lock, List.of());
  }

  private Lock describe(long lock) throws IOException {
    return new Lock(Browser.text(lock), browser.owner(lock), nameOf(lock), labels.of(lock));
  }

  private List<User> users(long lock, boolean held) {
    return claimsOn(lock).stream()
        .filter(claim -> claim.use().held() == held)
        .map(LockSurvey::user)
        .toList();
  }

  private static User user(Claim claim) {
    Occupant thread = claim.thread();
    Use use = claim.use();
    return new User(
        new NodeName(claim.node().id(), claim.node().name()),
        thread.name(),
        thread.id(),
        thread.state(),
        word(use.mode()),
        TimeUnit.NANOSECONDS.toMillis(use.ageNanos()),
        thread.stack());
  }

  /** Names the node by the same id as everywhere else, not by the one on the lock's stripe. */
  private Grant grant(Reply.Grantee grantee) {
    long wanted = Incarnations.node(grantee.incarnation());
    String id =
        nodes.all().stream()
            .filter(node -> node.name().equals(grantee.name()))
            .map(Nodes.Node::id)
            .filter(known -> Incarnations.node(Long.parseUnsignedLong(known, 16)) == wanted)
            .findAny()
            .orElse(Long.toHexString(grantee.incarnation()));
    return new Grant(new NodeName(id, grantee.name()), word(grantee.mode()));
  }

  private static String word(Mode mode) {
    return mode.name().toLowerCase(Locale.ROOT);
  }
}
