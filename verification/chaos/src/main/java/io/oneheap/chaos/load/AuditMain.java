package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.cluster.CommandChannel;
import java.io.IOException;
import java.nio.file.Path;

/** A node with nothing cached that writes the final heap to the given directory, then says so. */
public final class AuditMain {
  private AuditMain() {}

  public static void main(String[] args) throws IOException {
    CommandChannel parent = CommandChannel.open();
    Heap heap = Heap.connect();
    Bank.of(heap).audit(heap).write(Path.of(args[0]));
    parent.send("written");
  }
}
