package io.oneheap.node.engine.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.sections.ObjectAccess;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.Want;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays a caller's drafts beneath its body, as the holder's own writes.
 *
 * <p>The check on lost updates runs in three stretches with no gap. The caller's node has checked
 * up to each draft's base. This checks from there to the holder's version, as the stripe would. The
 * run's batch then has bases of its own.
 */
public final class CarriedDrafts {
  private final Cache cache;
  private final Copies copies;
  private final ObjectAccess objects;

  public CarriedDrafts(Cache cache, Copies copies, ObjectAccess objects) {
    this.cache = cache;
    this.copies = copies;
    this.objects = objects;
  }

  /** Traps the strand's body if it cannot. */
  void lay(Strand strand, ServedCall call) {
    Shipment shipment = requireNonNull(call.shipment);
    for (Input in = shipment.drafts().duplicate(); in.hasRemaining(); ) {
      Handle handle = cache.handle(Ids.read(in));
      Base base = baseOf(shipment, handle);
      if (base != null && base.scope() != Scope.WHOLE) {
        handle.scope(base.scope()); // This node may not have met the object as a collection yet.
      }
      Slots version = objects.read(strand, handle, 0);
      if (version == null) {
        objects.cancel(strand, handle);
        fetchNeeds(shipment);
        lacks(strand, handle);
        return;
      } else if (base != null && !isAsBased(strand, call, handle, base, version, in.duplicate())) {
        requireNonNull(strand.shipped).trap = DoubtfulCalls.CONFLICT;
        return;
      } else if (!write(strand, handle, in)) {
        objects.cancel(strand, handle);
        lacks(strand, handle);
        return;
      }
    }
  }

  private static @Nullable Base baseOf(Shipment shipment, Handle handle) {
    for (Base base : shipment.bases()) {
      if (base.id() == handle.id()) {
        return base;
      }
    }
    return null;
  }

  private void fetchNeeds(Shipment shipment) {
    List<Handle> needs = new ArrayList<>();
    for (Want need : shipment.needs()) {
      needs.add(cache.handle(need.id()));
    }
    copies.fetch(needs);
  }

  private static void lacks(Strand strand, Handle handle) {
    requireNonNull(strand.shipped).lacks(handle, Mode.NONE, "has writes to objects that are away");
  }

  /** Returns whether the slots that the steps rely on still hold what their writer saw. */
  private boolean isAsBased(
      Strand strand, ServedCall call, Handle handle, Base base, Slots version, Input steps) {
    long checked = base.stamp() == Shipment.AS_CREATED ? call.arrivedThrough : base.stamp();
    if (handle.stamp <= checked && !handle.hasOverlays && strand.drafts.get(handle) == null) {
      return true;
    } else if (base.scope() == Scope.WHOLE) {
      return false;
    }
    Edit trial = new Edit(version, base.scope());
    Changes.readSteps(
        steps,
        new Changes.Steps() {
          @Override
          public void set(int slot, Input value) {
            trial.set(slot, Values.read(value, cache.handles::refer));
          }

          @Override
          public void splice(int index, int removed, int inserted) {
            trial.splice(index, removed, inserted);
          }
        });
    return trial.base(base.id(), base.stamp()).equals(base);
  }

  /** Returns false if the lease has lapsed on the way. */
  private boolean write(Strand strand, Handle handle, Input steps) {
    boolean[] written = {true};
    Changes.readSteps(
        steps,
        new Changes.Steps() {
          @Override
          public void set(int slot, Input value) {
            Object stored = Values.read(value, cache.handles::refer);
            written[0] = written[0] && objects.set(strand, handle, slot, stored);
          }

          @Override
          public void splice(int index, int removed, int inserted) {
            written[0] = written[0] && objects.splice(strand, handle, index, removed, inserted);
          }
        });
    return written[0];
  }
}
