package io.oneheap.bench.rig;

import io.oneheap.cluster.Jvm;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A {@link SmallNode} in a process of its own, so that it can die with the active. */
final class LostNode {
  private LostNode() {}

  /** Returns once the node has its sessions. */
  static Process start(String servers, int index, int sessions) {
    try {
      Process process =
          new ProcessBuilder(
                  Jvm.current().java().toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  LostNode.class.getName(),
                  servers,
                  Integer.toString(index),
                  Integer.toString(sessions))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      if (process.getInputStream().read() < 0) {
        throw new IOException("The node that was to be lost has ended by itself.");
      }
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void main(String[] args) throws IOException {
    SmallNode.join(args[0], Security.LOOPBACK, Integer.parseInt(args[1]))
        .load(Integer.parseInt(args[2]), 0);
    System.out.println();
    System.exit(System.in.read()); // It ends with the rig.
  }
}
