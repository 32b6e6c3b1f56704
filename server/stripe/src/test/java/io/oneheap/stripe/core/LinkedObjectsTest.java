package io.oneheap.stripe.core;

import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.copies.LinkedObjects;
import io.oneheap.stripe.copies.Neighbours;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a grant brings of the objects that other nodes have linked to the list {@code #1}. */
class LinkedObjectsTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode writer = stripe.node();
  private final TestNode holder = stripe.node();
  private int lastSerial = 2;

  @Test
  void aFetchUnderTheLockBringsTheRestAndLaterGrantsBringAll() {
    begin(1);
    assertThat(grantAfterLinking(2)).isEmpty();

    holder.fetch(id(lastSerial), NO_COPY);
    assertThat(newCopies()).hasSize(2);
    assertThat(grantAfterLinking(3)).hasSize(3);
  }

  @Test
  void grantsStopBringingWhatNoHolderAsksFor() {
    beginAndLearn(1);
    for (int grant = 0; grant < LinkedObjects.GRANTS_PER_FETCH; grant++) {
      assertThat(grantAfterLinking(1)).hasSize(1);
    }

    assertThat(grantAfterLinking(1)).isEmpty();
    assertThat(grantAfterLinking(1)).isEmpty();
  }

  @Test
  void aNewObjectComesWithItsNewPartsButNotWithOldOnes() {
    beginAndLearn(1);
    long known = writer.highestStamp;
    writer.save(edits().create(100, ref(101), ref(2)).create(101, "part").set(id(1), ref(100)));

    assertThat(grant(known)).containsExactly("copy #100", "copy #101");
  }

  @Test
  void aChangeAtTheEndOfALongListIsFound() {
    int length = 2 * Neighbours.REFERENCES_PER_OBJECT * LinkedObjects.MAX_OBJECTS;
    beginAndLearn(length);
    grantAfterLinking(1);
    long known = writer.highestStamp;
    writer.save(edits().create(100, "last").setSlot(id(1), length - 1, ref(100)));

    assertThat(grant(known)).containsExactly("copy #100");
  }

  @Test
  void aGrantBringsABoundedNumber() {
    beginAndLearn(1);

    assertThat(grantAfterLinking(LinkedObjects.MAX_OBJECTS + 1)).hasSize(LinkedObjects.MAX_OBJECTS);
  }

  /** Fills the list with an old object, and has the lock move until it counts as hot. */
  private void begin(int length) {
    Object[] slots = IntStream.range(0, length).mapToObj(slot -> ref(2)).toArray();
    writer.save(edits().create(2, "old").create(1, slots));
    for (int grant = 0; grant < LinkedObjects.HOT_GRANTS; grant++) {
      assertThat(grantAfterLinking(1)).isEmpty();
    }
  }

  private void beginAndLearn(int length) {
    begin(length);
    holder.fetch(id(lastSerial), NO_COPY);
    holder.heard();
  }

  private List<String> grantAfterLinking(int count) {
    long known = writer.highestStamp;
    Edits edits = edits();
    Object[] links = new Object[count];
    for (int i = 0; i < count; i++) {
      edits.create(++lastSerial, "new");
      links[i] = ref(lastSerial);
    }
    writer.save(edits.set(id(1), links));
    return grant(known);
  }

  private List<String> grant(long known) {
    holder.acquire(1, Mode.WRITE, new Want(id(1), known));
    holder.giveBack(1, Mode.NONE);
    return newCopies();
  }

  private List<String> newCopies() {
    return holder.heard().stream()
        .map(line -> line.replaceAll(" \\[.*", ""))
        .filter(line -> line.startsWith("copy") && !line.equals("copy #1"))
        .toList();
  }
}
