package io.oneheap.node.section;

import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.KeptVersion;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes a strand's reads, for its own section and for the sections whose task it runs. Only the
 * strand's own thread adds to it. Times are those of the {@link ChangeClock}.
 */
public final class Reads {
  private static final TaskReads.Task[] NO_TASKS = {};

  public final NotedReads noted;
  public final ReadList own = new ReadList();
  public final EarlyReads early = new EarlyReads();
  public final ShippedWrites shippedWrites = new ShippedWrites();
  public final ShippedReads shippedReads = new ShippedReads(own);
  public final ServedWrites servedWrites = new ServedWrites();

  /** The reads of the strand that counts as having written this one's batches. */
  public Reads author = this;

  /** The strand itself, once another has written a batch for it. */
  public @Nullable Strand heir;

  /** While the strand serves a call that must report its reads: the stamp that each has shown. */
  private @Nullable Long2LongMap ofCall;

  /** The drafts of other threads that a task has read. */
  private final List<Parent.WriteSet> drafts = new ArrayList<>(0);

  /** One list for each section whose task the strand runs. */
  private TaskReads.Task[] asTask = NO_TASKS;

  /** What the section's own tasks have read, once it has handed one over. */
  private volatile @Nullable TaskReads ofTasks;

  /** Null until the strand first takes a lock or runs a task. */
  private @Nullable ChangeClock changes;

  private boolean inSection;

  /** The engine sees a section that a lane begins, or that section sees all that came before. */
  private volatile long start = Long.MAX_VALUE;

  private long startStamp;

  /** A read of a good copy now shows every change up to this time. */
  private long time;

  Reads(Stamps stamps) {
    noted = new NotedReads(stamps, early);
  }

  public void begin(ChangeClock clock) {
    noted.forget();
    changes = clock;
    inSection = true;
    time = clock.now();
    startStamp = clock.stamp();
    start = time;
    own.clear();
  }

  public void end() {
    shippedWrites.clear();
    shippedReads.clear();
    noted.forget();
    noted.hasUnexposedHold = false;
    noted.hasHold = false;
    noted.mayHideWork = noted.isTask || noted.isInRequest;
    inSection = false;
    start = Long.MAX_VALUE;
    drafts.clear();
    own.clear();
    early.forget();
  }

  /** Returns whether the next read must first have the node call {@link #beginEarly}. */
  public boolean isEarlyDue() {
    return early.isDue();
  }

  public void beginEarly(ChangeClock clock) {
    noted.forget();
    changes = clock;
    time = inSection || asTask.length > 0 ? time : clock.now();
    early.begin(time);
  }

  /** Notes that the thread synchronizes with other nodes, though it takes no lock. */
  void forgetEarly() {
    if (!inSection) {
      early.forget();
    }
  }

  /** Returns when the section began, or the largest time if there is none. */
  public long start() {
    return start;
  }

  /** Returns a stamp up to which the section's reads of good copies lack no change. */
  public long startStamp() {
    return startStamp;
  }

  /** Notes that the reads which follow show the latest copies. Call it before loading one. */
  void catchUp() {
    ChangeClock clock = changes;
    if (clock != null && isListing()) {
      time = clock.now();
    }
  }

  boolean isListing() {
    return inSection || asTask.length > 0 || early.isOn();
  }

  void add(long id) {
    add(id, time, null);
  }

  /** Notes a read that shows these unsaved batches. */
  void add(long id, Dependencies unsaved) {
    add(id, time, unsaved);
  }

  private void add(long id, long shown, @Nullable Dependencies unsaved) {
    ChangeClock clock = changes;
    if (clock == null) {
      return;
    }
    if (inSection && own.add(id, shown, clock) && unsaved != null) {
      own.showed(unsaved);
    } else if (!inSection && early.isOn()) {
      early.add(id, shown, noted.hasPaused);
      noted.hasPaused = false;
    }
    for (TaskReads.Task task : asTask) {
      if (task.section.isOpen() && task.list.add(id, shown, clock) && unsaved != null) {
        task.list.showed(unsaved);
      }
    }
  }

  /** Notes a read that shows those of the object's unsaved edits that are in {@code visible}. */
  public void add(Handle handle, Dependencies visible) {
    add(handle.id(), time, handle.hasOverlays ? visible : null);
  }

  /** Notes a read that has missed no change that the node knows of. Call it under the mutex. */
  public void addLatest(Handle handle) {
    add(handle.id(), changes == null ? time : changes.now(), null);
  }

  /** Has the reads that follow go into a map too, or with null no longer. */
  public void reportTo(@Nullable Long2LongMap stamps) {
    ofCall = stamps;
    if (stamps != null) {
      noted.forget();
    }
  }

  void report(ReadView view, Handle handle) {
    if (ofCall != null && handle.creation == Creation.SAVED && !Ids.isBucket(handle.id())) {
      ofCall.putIfAbsent(handle.id(), view.limit());
    }
  }

  /** Keeps the version that was just read, if it is a moment's and may not be the latest. */
  public void noteIfOlder(ReadView view, Handle handle, Slots version) {
    report(view, handle);
    if (!view.isInMoment() || (handle.hasGoodCopy() && handle.since <= view.stamp)) {
      return;
    }
    ReadList.Older older = new ReadList.Older(new KeptVersion(version), view.stamp);
    if (inSection) {
      own.showed(handle.id(), older);
    }
    for (TaskReads.Task task : asTask) {
      task.list.showed(handle.id(), older);
    }
  }

  /** Notes what a place has just shown, or what the thread has put there. Needs no mutex. */
  public void saw(ReadView view, long id, long place, long digest) {
    if (early.isOn() && !early.values.isMuted && !early.values.isPinned(id, place)) {
      boolean mayBeOld = view.isInMoment() && view.isPinned;
      early.values.put(id, place, new SeenValues.Seen(digest, digest, time, mayBeOld));
    }
  }

  /** Notes a read through the drafts of the thread that handed a task over. */
  void add(Parent.WriteSet read) {
    if (inSection && !drafts.contains(read)) {
      drafts.add(read);
    }
  }

  /** Notes that the strand has published a change to an object. */
  public void wrote(Handle handle) {
    if (own.isFull()) {
      own.wrote(handle.id());
    }
    for (TaskReads.Task task : asTask) {
      task.list.wrote(handle.id());
    }
  }

  /** Returns whether the strand wrote this batch, or read it while it was another's drafts. */
  public boolean knows(@Nullable Batch batch) {
    return (batch != null && batch.author == this) || hasReadAsDrafts(batch);
  }

  public boolean hasReadAsDrafts(@Nullable Batch batch) {
    return batch != null && drafts.stream().anyMatch(read -> read.batch() == batch);
  }

  /** Notes that the section has tasks, until {@link #endTasks}. */
  void beginTasks() {
    ofTasks = new TaskReads();
  }

  void endTasks() {
    TaskReads tasks = ofTasks;
    ofTasks = null;
    if (tasks != null) {
      tasks.close();
    }
  }

  /** Has the reads that follow count for these strands' sections too, and for no others. */
  void workFor(List<Strand> parents) {
    if (parents.isEmpty() && asTask.length == 0) {
      return;
    }
    noted.forget();
    List<TaskReads.Task> ended = new ArrayList<>(Arrays.asList(asTask));
    List<TaskReads.Task> now = new ArrayList<>(parents.size());
    for (Strand parent : parents) {
      TaskReads section = parent.reads.ofTasks;
      ChangeClock clock = parent.reads.changes;
      if (section != null && clock != null) {
        TaskReads.Task task = listFor(section);
        if (task == null) {
          // A fork reads its parent's moment. Any earlier time would do, and only refuse more.
          time = inSection ? Math.min(time, parent.reads.time) : parent.reads.time;
          changes = clock;
          task = section.add(clock);
        }
        now.add(task);
      }
    }
    asTask = now.toArray(NO_TASKS);
    ended.removeAll(now);
    ended.forEach(task -> task.isOver = true);
  }

  private TaskReads.@Nullable Task listFor(TaskReads section) {
    return Arrays.stream(asTask).filter(task -> task.section == section).findAny().orElse(null);
  }

  /** Visits the lists of the section's tasks. */
  public void forEachTask(Consumer<ReadList> action) {
    TaskReads tasks = ofTasks;
    if (tasks != null) {
      tasks.forEach(action);
    }
  }

  /** Returns whether the section has only its own reads, and the node can date all they missed. */
  public boolean isSimple() {
    return ofTasks == null && asTask.length == 0 && !own.mayLackUndated();
  }

  /** Adds the ids that the section has read to a set. Returns false if it has read others too. */
  public boolean addTo(LongSet read) {
    boolean[] listed = {true};
    forEachList(
        list -> {
          list.addIdsTo(read);
          listed[0] &= !list.isFull();
        });
    return listed[0];
  }

  /** Does {@link ReadList#addMissedTo} for the section and its tasks. */
  public void addMissedTo(LongSet missed, LongSet outdated, boolean repeats) {
    forEachList(list -> list.addMissedTo(missed, outdated, repeats));
  }

  /** Does {@link KeptVersion#encode} for the versions that the section's reads keep. */
  public void encodeOlder() {
    forEachList(ReadList::encodeOlder);
  }

  private void forEachList(Consumer<ReadList> action) {
    action.accept(own);
    forEachTask(action);
  }
}
