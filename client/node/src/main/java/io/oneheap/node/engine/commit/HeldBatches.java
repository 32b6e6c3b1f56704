package io.oneheap.node.engine.commit;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.locks.Grants;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lists;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Scope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes in the batches that come with one stripe's early grants. Two servers hold each in memory,
 * and it is sure to be accepted. The node lays it over its copies as if one of its own threads had
 * published it under the lock. So only the lock's holders see it, and their releases wait for it.
 *
 * <p>If an object has no good copy, or an unsaved change from here that the stripe will put later,
 * nothing is laid. The lock then stays closed until the batches are saved.
 */
public final class HeldBatches {
  private record Arrival(long stamp, Premises premises, Input changes) {}

  private final Memberships memberships;
  private final Window window;
  private final Cache cache;
  private final Copies copies;
  private final Grants grants;
  private final Batches batches;
  private final List<Arrival> arrivals = new ArrayList<>();

  public HeldBatches(
      Memberships memberships,
      Window window,
      Cache cache,
      Copies copies,
      Grants grants,
      Batches batches) {
    this.memberships = memberships;
    this.window = window;
    this.cache = cache;
    this.copies = copies;
    this.grants = grants;
    this.batches = batches;
  }

  /** Hears that the node's own batches are held, so that their lock may leave. */
  public void onHeld(long lock, long batch, long stamp) {
    window.relyOn(stamp);
    grants.onHeld(lock, batch);
  }

  public void onInherit(long stamp, Premises premises, Input changes) {
    arrivals.add(new Arrival(stamp, premises, changes));
  }

  public void onConnectionLost() {
    arrivals.clear();
  }

  /** Has a lock's next holders depend on the batches that have just come. */
  public void onInherited(long lock) {
    Survey survey = new Survey();
    arrivals.forEach(arrival -> Changes.reread(arrival.changes, survey));
    // A node that has agreed to a move may not hear from this stripe again before it reads there.
    boolean lays = survey.suits && (memberships.resting & window.membership.bit()) == 0;
    Dependencies all = Dependencies.NONE;
    for (Arrival arrival : arrivals) {
      Batch batch = batches.inherit(window.membership, arrival.stamp, arrival.premises.locks());
      batch.dependencies = all;
      all = all.plusNew(batch);
      Share share = new Share(batch.stripe);
      if (lays) {
        Changes.reread(arrival.changes, new Layer(batch, share, arrival.premises));
      }
      window.inherit(
          new HeldBatch(batch, share, lays ? LongList.of() : survey.changed, batches.results));
    }
    arrivals.clear();
    grants.onInherited(lock, all, lays, window.membership.timeline.through());
  }

  /** Finds out whether the batches can be laid over the node's copies. */
  private final class Survey implements Changes.Visitor {
    final LongList changed = new LongArrayList();
    boolean suits = true;

    private final LongSet met = new LongOpenHashSet();
    private long id;
    private boolean isCreated;

    @Override
    public void begin(long object) {
      id = object;
      isCreated = false;
    }

    @Override
    public void create(int type, int hash, Input body) {
      isCreated = true;
    }

    @Override
    public void set(int slot, Input value) {}

    @Override
    public void splice(int index, int removed, int inserted) {}

    @Override
    public void end() {
      if (met.add(id)) {
        changed.add(id);
        Handle handle = isCreated ? cache.handle(id) : cache.peek(id);
        suits &=
            handle != null
                && handle.creation == Creation.SAVED
                && !handle.hasOverlays
                && !handle.isCollected
                && (isCreated
                    ? !handle.hasCopy() && !copies.isFetching(handle)
                    : handle.hasGoodCopy() && handle.shape() != Slots.COLLECTED);
      }
    }
  }

  /** Makes one batch's changes into overlays. */
  private final class Layer implements Changes.Visitor {
    private final Batch batch;
    private final Share share;
    private final Premises premises;
    private @Nullable Handle object;
    private @Nullable Edit edit;

    Layer(Batch batch, Share share, Premises premises) {
      this.batch = batch;
      this.share = share;
      this.premises = premises;
    }

    @Override
    public void begin(long id) {
      object = cache.handle(id);
      edit = null;
    }

    @Override
    public void create(int type, int hash, Input body) {
      Handle handle = Objects.requireNonNull(object);
      handle.pins++;
      copies.createUnsaved(handle, batch, type, hash, body);
      share.created = Lists.plus(share.created, handle);
    }

    @Override
    public void set(int slot, Input value) {
      edit().set(slot, copies.readValue(Objects.requireNonNull(object), value));
    }

    @Override
    public void splice(int index, int removed, int inserted) {
      edit().splice(index, removed, inserted);
    }

    private Edit edit() {
      if (edit == null) {
        Handle handle = Objects.requireNonNull(object);
        Slots latest =
            handle.hasOverlays
                ? copies.overlays(handle).newestResult()
                : Objects.requireNonNull(handle.copy());
        edit = new Edit(latest, scopeOf(handle));
      }
      return edit;
    }

    /** The writer knows what kind of object it is, and this node may have yet to. */
    private Scope scopeOf(Handle handle) {
      for (Premises.Base base : premises.bases()) {
        if (base.id() == handle.id() && handle.scope == Scope.FIELDS) {
          return base.scope() == Scope.WHOLE ? Scope.ELEMENTS : base.scope();
        }
      }
      return handle.scope;
    }

    @Override
    public void end() {
      Handle handle = Objects.requireNonNull(object);
      if (edit != null) {
        handle.pins++;
        copies.addOverlay(handle, batch, edit);
        share.edited = Lists.plus(share.edited, handle);
      }
      copies.refresh(handle);
    }
  }
}
