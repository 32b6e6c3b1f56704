package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.engine.link.StripeLink;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.NotedUses;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.net.Network;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MomentTest {
  private static Strand newStrand() {
    Network none =
        (address, listener) -> {
          throw new UnsupportedOperationException();
        };
    Stamps stamps = new Stamps();
    SplittableRandom random = new SplittableRandom(0);
    StripeLink link = new StripeLink(List.of(), stamps, none, () -> 0, random);
    Membership member = new Membership(0, "", link, new Lease(() -> 0, () -> 0), random);
    Memberships stripes = new Memberships(List.of(), stamps, (index, seeds) -> member);
    return new Strand(() -> {}, stripes, new NotedUses());
  }

  @Test
  void versionsFetchedAheadDoNotPushOutTheOneThatIsAwaited() {
    String text = "x".repeat(1 << 20);
    Slots heavy = Slots.values(100, slot -> text);
    List<Handle> handles = List.of(Handle.create(1, 1), Handle.create(2, 1), Handle.create(3, 1));
    Moment moment = new Moment(1, newStrand(), 1);

    moment.awaitedId = handles.get(0).id();
    handles.forEach(handle -> moment.keep(handle, heavy));
    assertThat(moment.versions).containsOnlyKeys(handles.get(0), handles.get(2));
  }
}
