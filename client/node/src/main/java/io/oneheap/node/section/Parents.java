package io.oneheap.node.section;

import io.oneheap.HeapException;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.HeldLock;
import io.oneheap.node.object.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sections whose task a strand is running, and what it reads of them. */
public final class Parents {
  /** Stands for a read that may use any slot of its object. */
  public static final int ANY_SLOT = -1;

  /** Stands for a read of volatile state, which a parent drafts only while it holds the guard. */
  public static final int NO_SLOT = -2;

  /** What a task has in common with its subtasks, since results pass between them. */
  private static final class Family {
    /** The latest drafts that one of them has read, unless one has read some that were lost. */
    private Parent.@Nullable WriteSet read;

    /** Whether one of them has been refused, because those were lost. */
    private volatile boolean hasBeenRefused;

    /** Those of the atomic body that has handed the task over. */
    private @Nullable BodyReads bodyReads;
  }

  /** Joins a task to a parent. */
  public static final class Link {
    private final Parent parent;
    private final Family family;

    /**
     * Whether the task comes from an atomic body, whose fate it shares even after that ends. Only
     * its own refusal clears this.
     */
    private volatile boolean isOfAtomicBody;

    public Link(Parent parent) {
      this(parent, new Family(), false);
    }

    private Link(Parent parent, Family family, boolean isOfAtomicBody) {
      this.parent = parent;
      this.family = family;
      this.isOfAtomicBody = isOfAtomicBody;
    }

    /** Makes one for a task that saves nothing unless the parent's present drafts are saved. */
    public static Link ofAtomicBody(Parent parent) {
      Family family = new Family();
      family.read = parent.drafts();
      family.bodyReads = Objects.requireNonNull(parent.strand()).section.bodyReads;
      if (family.bodyReads != null) {
        family.bodyReads.openToTasks();
      }
      return new Link(parent, family, true);
    }

    /**
     * Returns the link for what this link's task hands over. After a refusal in the family, only a
     * fork still comes from the atomic body. Anything else may be the repeat of the refused work,
     * or come from a dispatcher that the body had started, which would pass its fate on for good.
     */
    public Link forSubtask(boolean isFork) {
      if (!isOfAtomicBody) {
        return this;
      }
      return family.hasBeenRefused && !isFork ? new Link(parent) : new Link(parent, family, true);
    }

    public boolean isOfAtomicBody() {
      return isOfAtomicBody;
    }

    /** Returns whether the parent's section goes on. */
    public boolean isOpen() {
      return parent.strand() != null;
    }

    public boolean matters() {
      return isOpen() || isOfFailedBody();
    }

    private boolean isOfFailedBody() {
      Parent.WriteSet drafts = family.read;
      return isOfAtomicBody && drafts != null && drafts.isLost();
    }

    public UnfinishedTasks unfinished() {
      return parent.unfinished;
    }
  }

  private final Strand task;

  /** Outermost section first. A list is never changed. */
  private volatile List<Link> links = List.of();

  /** Those of the parents whose links came through an unshared queue. */
  private final List<Parent> received = new ArrayList<>(0);

  private int publicationsSeen;

  /** The last result of {@link #withTheirWriteLocks}, and the chains that it joins. */
  private @Nullable HeldLock joined;

  private @Nullable HeldLock joinedOwn;
  private List<HeldLock> joinedChains = List.of();

  Parents(Strand task) {
    this.task = task;
  }

  /** Returns the links of both lists that still matter, one for each section. */
  public static List<Link> union(List<Link> first, List<Link> second) {
    List<Link> all = new ArrayList<>(first.size() + second.size());
    for (List<Link> list : List.of(first, second)) {
      for (Link link : list) {
        if (link.matters()) {
          add(all, link);
        }
      }
    }
    return all;
  }

  /** Returns whether the link's section is new to the list. */
  private static boolean add(List<Link> list, Link link) {
    int index = indexOf(list, link.parent);
    if (index < 0) {
      list.add(link);
    } else if (list.get(index).isOfFailedBody() ? link.isOfFailedBody() : link.isOfAtomicBody) {
      list.set(index, link);
    }
    return index < 0;
  }

  private static int indexOf(List<Link> list, Parent wanted) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i).parent == wanted) {
        return i;
      }
    }
    return -1;
  }

  public List<Link> links() {
    return links;
  }

  public void links(List<Link> now) {
    links = now;
    task.reads.workFor(strands());
    NotedReads noted = task.reads.noted;
    noted.isTask = !now.isEmpty();
    noted.mayHideWork = noted.isTask || noted.hasHold || noted.isInRequest;
  }

  /** Returns the links, less those that came through a queue from sections that have ended. */
  public List<Link> withoutEndedItems() {
    received.removeIf(parent -> indexOf(links, parent) < 0);
    List<Link> rest = new ArrayList<>(links);
    rest.removeIf(link -> link.parent.strand() == null && received.remove(link.parent));
    return rest;
  }

  /**
   * Returns the links with those of a task from a queue. One from a worker of the strand's own
   * section is an answer, and rests on nothing that the worker has read for others.
   */
  public List<Link> withItem(List<Link> ofItem) {
    received.removeIf(parent -> indexOf(links, parent) < 0);
    boolean isAnswer = ofItem.stream().anyMatch(link -> isOwn(link.parent));
    List<Link> all = new ArrayList<>(links);
    for (Link link : ofItem) {
      Link taken = isAnswer ? new Link(link.parent) : link;
      if (strandOf(link) != null && add(all, taken)) {
        received.add(link.parent);
      }
    }
    return all;
  }

  /** Tells whether the strand is in that section, or runs a task that it has handed over. */
  private boolean isOwn(Parent section) {
    return section.strand() == task
        || (indexOf(links, section) >= 0 && !received.contains(section));
  }

  /** Returns the other strands whose drafts this one reads. */
  public List<Strand> strands() {
    return links.isEmpty()
        ? List.of()
        : links.stream().map(this::strandOf).filter(Objects::nonNull).toList();
  }

  /** Returns the write locks of the task and its parents. Its writes share that chain. */
  public @Nullable HeldLock withTheirWriteLocks() {
    HeldLock own = task.holds.writeLocks();
    List<HeldLock> chains = new ArrayList<>(links.size());
    for (Strand parent : strands()) {
      HeldLock chain = parent.holds.writeLocks();
      if (chain != null) {
        chains.add(chain);
      }
    }
    if (!areJoined(own, chains)) {
      joinedOwn = own;
      joinedChains = chains;
      joined = own;
      for (HeldLock chain : chains) {
        for (HeldLock lock = chain; lock != null; lock = lock.outer()) {
          joined = new HeldLock(lock.id(), lock.before(), joined);
        }
      }
    }
    return joined;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two chains would walk them.
  private boolean areJoined(@Nullable HeldLock own, List<HeldLock> chains) {
    boolean same = own == joinedOwn && chains.size() == joinedChains.size();
    for (int i = 0; same && i < chains.size(); i++) {
      same = chains.get(i) == joinedChains.get(i);
    }
    return same;
  }

  public boolean any(Predicate<Strand> test) {
    List<Link> all = links;
    for (int i = 0; i < all.size(); i++) {
      Strand parent = strandOf(all.get(i));
      if (parent != null && test.test(parent)) {
        return true;
      }
    }
    return false;
  }

  /** A thread may run a task of its own, whose drafts it reads anyway. */
  private @Nullable Strand strandOf(Link link) {
    Strand parent = link.parent.strand();
    return parent == task ? null : parent;
  }

  /** Returns the reads of the open atomic body whose task this is, if there is one. */
  public @Nullable BodyReads bodyReads() {
    List<Link> all = links;
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).family.bodyReads != null && strandOf(all.get(i)) != null) {
        return all.get(i).family.bodyReads;
      }
    }
    return null;
  }

  public boolean keep(Handle lock) {
    return any(parent -> parent.holds.kept.contains(lock));
  }

  /**
   * Returns why a batch has failed that a parent had seen, and that may have changed this object.
   */
  public @Nullable Supplier<HeapException> failureOver(Handle handle) {
    for (Strand parent : strands()) {
      Supplier<HeapException> failure = parent.dependencies.failure();
      if (failure != null
          && (handle.hasOverlays
              || parent.drafts.isSpoiled(handle)
              || parent.drafts.get(handle) != null)) {
        return failure;
      }
    }
    return null;
  }

  /** Makes the task depend on its parents' unsaved batches, if those may matter to this read. */
  public void prepareToRead(Handle handle) {
    if (links.isEmpty()) {
      return;
    }
    int publications = 0;
    for (Link link : links) {
      Strand parent = strandOf(link);
      if (parent != null && handle.hasOverlays) {
        task.dependencies = task.dependencies.plus(parent.dependencies);
      }
      publications += link.parent.publications();
    }
    if (publications != publicationsSeen) {
      publicationsSeen = publications;
      task.fetched = null; // It may lack what has stopped being a draft since the read began.
    }
  }

  /** Lays the parents' drafts over a version, and notes those that change {@code slot}. */
  public Slots over(Handle handle, Slots base, int slot) {
    Slots version = base;
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      Strand parent = strandOf(link);
      Edit draft = parent == null ? null : parent.drafts.get(handle);
      if (draft != null) {
        task.reads.add(link.parent.drafts());
        Slots beneath = version;
        version = draft.over(beneath);
        Parent.WriteSet read = link.family.read;
        if (differ(draft, beneath, version, slot) && (read == null || !read.isLost())) {
          link.family.read = link.parent.drafts();
        }
      }
    }
    return version;
  }

  private static boolean differ(Edit draft, Slots before, Slots after, int slot) {
    if (slot == NO_SLOT || before == after) {
      return false;
    }
    return slot == ANY_SLOT
        || draft.isResizing()
        || (draft.changes(slot) && !before.isSameAt(slot, after));
  }

  /**
   * Makes the task depend on the drafts that it has read. Returns any that it cannot depend on,
   * because they are not published or are lost. Lost ones are returned only once.
   */
  public Parent.@Nullable WriteSet followWhatWasRead() {
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      Parent.WriteSet read = link.family.read;
      if (read == null || read.isEmpty || (read.isOpen() && link.parent.strand() == task)) {
        continue;
      }
      Batch batch = read.batch();
      if (read.isLost()) {
        link.isOfAtomicBody = false;
        link.family.hasBeenRefused = true;
        List<Link> rest = new ArrayList<>(links);
        rest.set(i, new Link(link.parent));
        links = rest;
        return read;
      } else if (batch == null) {
        return read;
      }
      task.dependencies = task.dependencies.plus(Dependencies.on(batch));
    }
    return null;
  }
}
