package io.oneheap.stripe.metrics;

import io.oneheap.protocol.operator.ServerStatus;

/** The running totals behind {@link ServerStatus.Counters}. They outlive views and connections. */
public final class Counters {
  public long batches;
  public long grants;
  public long recalls;
  public long nodeBytesSent;
  public long nodeBytesReceived;
  public long peerBytesSent;
  public long peerBytesReceived;
  public long garbageCycles;
  public long freedObjects;

  public ServerStatus.Counters toStatus() {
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
