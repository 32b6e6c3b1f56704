package io.oneheap.stripe.core;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.Export.Piece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Backs up a heap in which nothing is changing. */
final class TestBackup {
  private TestBackup() {}

  static Path write(TestHeap heap, Path folder) throws IOException {
    return Files.write(folder.resolve("backup"), of(heap.stripes));
  }

  static byte[] of(List<TestStripe> stripes) {
    List<Backup.Part> parts = new ArrayList<>();
    Output blocks = new Output();
    for (TestStripe stripe : stripes) {
      TestOperator operator = new TestOperator(stripe, stripe.active());
      Piece piece = operator.snapshot();
      parts.add(piece.part());
      int end = blocks.size() + (int) piece.part().bytes();
      while (blocks.writeBytes(piece.blocks()).size() < end) {
        piece = operator.piece(piece.part().position());
      }
      operator.pipe.close();
      stripe.settle();
    }
    Output bytes = new Output().writeBytes(new Input(new Backup(1, Instant.EPOCH, parts).head()));
    return bytes.writeBytes(blocks.toInput()).toArray();
  }
}
