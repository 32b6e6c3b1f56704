package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A batch's small part meets a conflict while its large part fills another stripe's window. */
class LargeConflictIT {
  @RegisterExtension final TestCluster cluster = Homes.cluster();

  static final class Folder {
    int uploads;
    byte[] file = {};

    synchronized void count() {
      uploads++;
    }
  }

  @Test
  void theConflictIsReported() {
    TestNode uploader = cluster.node();
    Pending<Void> upload = uploader.start(LargeConflictIT::countUnderTheWrongLock);
    Cue.awaitFrom(uploader, upload, "read");
    cluster.node().run(heap -> Homes.on(heap, 0, "counter", Folder::new).count());
    uploader.run(heap -> Cue.give("changed"));

    assertThatThrownBy(upload::get)
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContaining("never saw");
  }

  private static void countUnderTheWrongLock(Heap heap) throws InterruptedException {
    Folder counter = Homes.on(heap, 0, "counter", Folder::new);
    Folder folder = Homes.on(heap, 1, "folder", Folder::new);
    counter.count();
    synchronized (folder) {
      counter.uploads++;
      Cue.give("read");
      Cue.await("changed");
      folder.file = new byte[8 << 20];
    }
  }
}
