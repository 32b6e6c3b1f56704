package io.oneheap.server;

/** The running totals behind {@link ServerStatus.Counters}. They outlive views and connections. */
final class Counters {
  long batches;
  long grants;
  long recalls;
  long nodeBytesSent;
  long nodeBytesReceived;
  long peerBytesSent;
  long peerBytesReceived;
  long garbageCycles;
  long freedObjects;

  ServerStatus.Counters toStatus() {
    return new ServerStatus.Counters(
        batches,
        grants,
        recalls,
        nodeBytesSent,
        nodeBytesReceived,
        peerBytesSent,
        peerBytesReceived,
        garbageCycles,
        freedObjects);
  }
}
