package io.oneheap.node.commit;

import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns one strand's drafts into a batch's changes.
 *
 * <p>The batch also carries the creation of every unsaved object that it changes or can reach, even
 * if an earlier batch did, because that one may be refused. The exception is a carrier that the
 * strand depends on: if that is refused, so is this.
 */
final class BatchEncoder {
  private final Strand strand;
  private final Output out = new Output();
  private final List<Handle> creations = new ArrayList<>(0);
  private final Set<Handle> found = new HashSet<>();

  BatchEncoder(Strand strand) {
    this.strand = strand;
  }

  /** Returns the changes, or null as soon as they pass the limit for a batch. */
  @Nullable Output encode() {
    strand.drafts.handles().forEach(this::discover);
    for (var draft : strand.drafts.entries()) {
      write(draft.getKey(), draft.getValue());
      if (out.size() > Limits.BATCH_BYTES) {
        return null;
      }
    }
    for (int i = 0; i < creations.size(); i++) { // The list grows as images are written.
      if (strand.drafts.get(creations.get(i)) == null) {
        write(creations.get(i), null);
      }
      if (out.size() > Limits.BATCH_BYTES) {
        return null;
      }
    }
    return out;
  }

  List<Handle> creations() {
    return creations;
  }

  private void write(Handle handle, @Nullable Edit edit) {
    Changes.begin(out, handle.id());
    if (found.contains(handle)) {
      Slots image = Objects.requireNonNull(handle.copy(), "a new object has an image");
      Output body = new Output();
      image.write(body);
      Changes.create(out, handle.type, body.toInput());
      for (int slot = 0; image.width() == Body.VALUES && slot < image.length(); slot++) {
        discover(image.get(slot));
      }
    }
    if (edit != null) {
      edit.write(out, this::discover);
    }
    Changes.end(out);
  }

  private void discover(@Nullable Object value) {
    if (value instanceof Composite composite) {
      composite.parts().forEach(this::discover);
    } else if (value instanceof Handle handle
        && handle.creation != Creation.SAVED
        && (handle.carrier == null || !strand.dependencies.contains(handle.carrier))
        && found.add(handle)) {
      creations.add(handle);
    }
  }
}
