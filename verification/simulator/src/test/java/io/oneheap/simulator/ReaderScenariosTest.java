package io.oneheap.simulator;

import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import org.junit.jupiter.api.Test;

/**
 * A thread of {@code a} holds a read lock on stripe 0, and an inner lock shows it an unsaved batch
 * on stripe 1. The read lock's next writer must see that batch.
 */
class ReaderScenariosTest extends StripesStory {
  private SimulatedThread writer;
  private Faults.Fault late;
  private Runnable save;

  @Test
  void aReadLockBringsABatchThatWasSavedWhileItWasHeld() {
    SimulatedThread reader = readUnsaved();
    save.run();
    aWhile();
    succeeds(reader.unlock(one.lock()));

    writer.lock(one.lock());

    waitsForTheBatch();
  }

  @Test
  void aReadLockStaysUntilTheBatchThatItsReaderSawIsSaved() {
    SimulatedThread reader = readUnsaved();
    waits(reader.unlock(one.lock()));

    waitsFor(one, writer.lock(one.lock()));
    save.run();

    succeeds(reader);
    waitsForTheBatch();
  }

  @Test
  void meanwhileItAdmitsReadersOfItsNodeButNoWriter() {
    ran(a.thread().lock(one.lock()).unlock(one.lock()));
    waits(readUnsaved().unlock(one.lock()));

    succeeds(a.thread().readLocked(one.field()));
    var local = waitsFor(one, a.thread().lock(one.lock()).read(two.detail()).unlock(one.lock()));
    save.run();

    sees(local, two.detail(), 1);
    late.heal();
  }

  private SimulatedThread readUnsaved() {
    runAhead(two);
    writer = ran(b.thread().read(two.detail()));
    late = holdMessagesTo(b, 1);
    SimulatedThread reader = ran(a.thread().lock(one.lock(), Mode.READ));
    SimulatedThread author = ran(a.thread().lock(two.lock()).write(two.detail()));
    save = holdSaves(1);
    waits(author.unlock(two.lock()));
    sees(reader.readLocked(two.detail()), two.detail(), 1);
    return reader;
  }

  private void waitsForTheBatch() {
    waits(writer.read(two.detail()));
    late.heal();
    sees(writer, two.detail(), 1);
    succeeds(writer.unlock(one.lock()));
  }
}
