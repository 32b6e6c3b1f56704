package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.fields.GuardedFields;
import io.oneheap.runtime.sharing.Shared;

/** Keeps the marks of {@link GuardedFields} in buckets. Not for programs. */
public final class FieldMarks implements GuardedFields.Store {
  @Override
  public void add(Strand strand, int stripe, String field) {
    BucketTable table = table();
    table.computeIfAbsent(strand, table.keyOn(stripe, field), partition -> true);
  }

  @Override
  public boolean contains(Strand strand, int stripe, String field) {
    BucketTable table = table();
    return table.get(strand, table.keyOn(stripe, field)) != null;
  }

  private static BucketTable table() {
    return new BucketTable(Shared.node(), Shared.node().handle(Ids.GUARDED_FIELDS));
  }
}
