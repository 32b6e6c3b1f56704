package io.oneheap.stripe.moves;

import io.oneheap.protocol.Partitions;

/** What an operator has asked a source to move, and the number that the source has given that. */
record Order(long move, Partitions partitions, int target, long bytesPerSecond) {}
