package io.oneheap.protocol.message;

import io.oneheap.protocol.Output;

/** Where a feature's codec writes. */
interface MessageSink {
  /** Starts a message, and returns where its fields go. For the codecs only. */
  Output begin(int tag);
}
