package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.StoredServices;
import org.jspecify.annotations.Nullable;

/** Keeps the notes of {@link StoredServices} among the heap's marks. Not for programs. */
public final class ServiceNotes implements StoredServices.Notes {
  private final Node node;
  private final BucketTable marks;

  public ServiceNotes(Node node) {
    this.node = node;
    marks = new BucketTable(node, node.handle(Ids.DISPUTED_KEYS));
  }

  @Override
  public void save(long id, String note) {
    marks.computeIfAbsent(node.newOwnStrand(), keyOf(id), any -> note);
  }

  @Override
  public @Nullable String find(long id) {
    Strand reader = node.newOwnStrand();
    Handle bucket = marks.bucket(keyOf(id));
    node.acquire(reader, bucket, Mode.READ);
    try {
      return (String) marks.get(reader, keyOf(id));
    } finally {
      node.release(reader, bucket);
    }
  }

  private static String keyOf(long id) {
    return "service " + id;
  }
}
