package io.oneheap.runtime.collections.contents;

import io.oneheap.BatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.api.Rewrites;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.EntryOverwrites;
import io.oneheap.runtime.sharing.NodeWideState;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import io.oneheap.runtime.sharing.Undoing;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A shared collection's slots, as the current thread reads and writes them. */
public final class Contents {
  private static final String OVERFLOWED =
      "None of the batch was saved. The stack overflowed in a change to a shared collection, which"
          + " may be half done. Recurse less deeply, or raise -Xss.";

  private final Handle handle;
  private final String name;
  private final @Nullable Slots onlyVersion;

  /** Plain, because a thread relies only on seeing the edits that it made itself. */
  private Edits edits = Edits.NONE;

  private long changes;
  private int clears;

  private int headerSlots;
  private int elementSlots = 1;

  /** Plain for the same reason. */
  private @Nullable PutOff putOff;

  private record PutOff(Thread thread, Runnable change) {}

  /** Errors call the collection by {@code name}. */
  public Contents(Handle handle, String name) {
    this(handle, name, null);
    handle.scope(Scope.ELEMENTS);
  }

  private Contents(Handle handle, String name, @Nullable Slots onlyVersion) {
    this.handle = handle;
    this.name = name;
    this.onlyVersion = onlyVersion;
  }

  /** Slots have no types, just as a JDK collection's arrays have none. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"})
  public static <T extends @Nullable Object> T cast(@Nullable Object element) {
    return (T) element;
  }

  /** Says how many slots come before the elements, and how many each takes, if not 0 and 1. */
  public void hasShape(int header, int element) {
    headerSlots = header;
    elementSlots = element;
  }

  /** Notes that the program has seen how large a version is. */
  public void sawLength(Slots version) {
    Places.sawLength(handle.id(), version.length(), headerSlots, elementSlots);
  }

  public Handle handle() {
    return handle;
  }

  public String name() {
    return name;
  }

  public Node node() {
    return Shared.node();
  }

  /** Has a change made once this thread next looks at the collection. Null withdraws it. */
  public void putOff(@Nullable Runnable change) {
    NodeWideState.stopAnySpeculation();
    putOff = change == null ? null : new PutOff(Thread.currentThread(), change);
  }

  private void catchUp() {
    PutOff due = putOff;
    if (due != null && due.thread == Thread.currentThread()) {
      NodeWideState.stopAnySpeculation();
      putOff = null;
      due.change.run();
    }
  }

  public Edits edits() {
    catchUp();
    ExecutorThread.Guarded section = ExecutorThread.speculating();
    if (section != null && section.hasChanged(handle)) {
      NodeWideState.stopAnySpeculation(); // Its changes are not yet noted here.
    }
    return edits;
  }

  /** Counts this node's calls of {@link #cleared}. A thread sees at least its own. */
  public int clears() {
    return clears;
  }

  /** Notes that a map has let go of all its entries, if its slots do not show that later. */
  public void cleared() {
    Undoing.before(this, this::restorer);
    clears++;
  }

  private Runnable restorer() {
    Edits editsBefore = edits;
    int clearsBefore = clears;
    return () -> {
      if (edits.isByThisThread()) {
        edits = editsBefore;
        clears = clearsBefore;
      }
    };
  }

  public Slots read() {
    catchUp();
    return onlyVersion != null ? onlyVersion : Shared.read(handle);
  }

  /**
   * Does {@link #read} for a call that uses the size, the keys, and the one slot that is picked.
   */
  public Slots read(ToIntFunction<Slots> finder) {
    catchUp();
    Slots version = onlyVersion != null ? onlyVersion : ThreadReads.again(handle);
    return version != null ? version : node().read(node().strand(), handle, finder);
  }

  /** Does {@link #read} for a call that uses only the size and the keys. */
  public Slots readShape() {
    return read(version -> -1);
  }

  /** Returns contents, for reading only, that stay as they are now. */
  public Contents oneVersion() {
    return at(read());
  }

  public Contents at(Slots version) {
    return new Contents(handle, name, version);
  }

  /** Returns the latest version of a collection that has a lock of its own. */
  public Slots readGuarded() {
    Additions.save();
    return node().lookUps.readGuarded(node().strand(), handle);
  }

  public <T extends @Nullable Object> T changeGuarded(Supplier<T> change) {
    return this.<T>guarded(
        Mode.WRITE,
        () -> {
          EntryOverwrites.locked(handle);
          return change.get();
        });
  }

  /** Runs a call under that lock, which is not the collection's monitor. */
  public <T extends @Nullable Object> T guarded(Mode mode, Supplier<T> call) {
    return Unwinding.locked(node(), node().strand(), node().guardOf(handle), mode, call);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T extends @Nullable Object> T get(Slots version, int slot) {
    return cast(Shared.get(version, slot));
  }

  /** Returns a slot's value in the form that {@link #set} takes, without loading it. */
  public @Nullable Object stored(Slots version, int slot) {
    Object value = version.get(slot);
    return value instanceof Ref ? node().resolve(version, slot) : value;
  }

  /** Shares an element, but only if this thread may go on to store it. */
  public @Nullable Object encode(@Nullable Object element) {
    StackRoom.forOperation();
    Shared.writer(name);
    return Shared.encode(element, Ids.partition(handle.id()), name);
  }

  /** Shares all of the elements or none. */
  public @Nullable Object[] encodeAll(@Nullable Object[] elements) {
    StackRoom.forOperation();
    Shared.writer(name);
    return Shared.encodeAll(elements, Ids.partition(handle.id()), name);
  }

  public void set(int slot, @Nullable Object stored) {
    try {
      node().set(writer(), handle, slot, stored);
      changed(false);
    } catch (OutOfMemoryError e) {
      throw outOfMemory(e);
    }
  }

  /** Notes that slots already held what a call would have set. See {@link Rewrites}. */
  public void wasSet(int from, int to) {
    node().rewrites().ofSlots(handle, from, to);
  }

  /** Returns {@code removed}, after noting a call that found nothing to remove. */
  public boolean removal(boolean removed) {
    if (!removed) {
      node().rewrites().ofSize(handle);
    }
    return removed;
  }

  /** Notes that elements have changed places, which ends this thread's iterations. */
  public void reordered() {
    changed(true);
  }

  void changed(boolean resized) {
    // A speculation has no lock, so it must not write here. Its changes are noted once it is saved.
    if (node().strand().speculation() == null) {
      Undoing.before(this, this::restorer);
      changes++;
      edits = resized ? Edits.resized(changes) : edits.replaced(changes);
    }
    ExecutorThread.Guarded section = ExecutorThread.guarded();
    if (section != null) {
      section.changed(handle, resized);
    }
  }

  public void splice(int slot, int removed, int inserted) {
    try {
      node().splice(writer(), handle, slot, removed, inserted);
      reordered();
    } catch (OutOfMemoryError e) {
      throw outOfMemory(e);
    }
  }

  /** Makes sure that a change to a shared collection, which may be half done, is never saved. */
  public static Error outOfMemory(OutOfMemoryError error) {
    return Shared.node().strand().hasDrafts() ? Shared.node().breakDown(error) : error;
  }

  /** One change may take several writes, so an overflow here must not let the others be saved. */
  private Strand writer() {
    Strand strand = Shared.writer(name);
    try {
      StackRoom.forWrite();
    } catch (StackOverflowError e) {
      node().fail(strand, new BatchRefusedException(OVERFLOWED));
      throw e;
    }
    return strand;
  }
}
