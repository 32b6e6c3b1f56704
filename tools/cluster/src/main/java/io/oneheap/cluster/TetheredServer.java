package io.oneheap.cluster;

import io.oneheap.server.ServerMain;

/** A server that ends when the process that started it does, however that ends. */
final class TetheredServer {
  private TetheredServer() {}

  public static void main(String[] args) {
    CommandChannel.open();
    ServerMain.main(args);
  }
}
