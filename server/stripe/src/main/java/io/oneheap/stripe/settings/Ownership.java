package io.oneheap.stripe.settings;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Want;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Checks that a node's message names only this stripe's objects and locks. Answering for another
 * stripe would give a lock a second holder, or show an object as collected.
 */
public final class Ownership {
  private final LongPredicate owns;
  private final boolean ownsAll;

  public Ownership(boolean isStriped, LongPredicate owns) {
    this.owns = owns;
    this.ownsAll = !isStriped;
  }

  /** Returns the id, or throws {@link MalformedException}. So do the others. */
  public long check(long id) {
    if (!ownsAll && !owns.test(id)) {
      throw new MalformedException("it names " + id + ", which belongs to another stripe");
    }
    return id;
  }

  public long[] check(long[] ids) {
    for (int i = 0; !ownsAll && i < ids.length; i++) {
      check(ids[i]);
    }
    return ids;
  }

  public List<Want> check(List<Want> wants) {
    for (int i = 0; !ownsAll && i < wants.size(); i++) {
      check(wants.get(i).id());
    }
    return wants;
  }

  public void checkAll(List<Long> ids) {
    for (int i = 0; !ownsAll && i < ids.size(); i++) {
      check(ids.get(i));
    }
  }

  public boolean ownsAll() {
    return ownsAll;
  }
}
