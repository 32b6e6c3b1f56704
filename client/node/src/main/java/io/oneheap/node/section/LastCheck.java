package io.oneheap.node.section;

import io.oneheap.node.object.Handle;

/**
 * What may refuse an atomic body as it ends. The check takes the lock, which then stays until the
 * body has published. So checks run in the order of their locks.
 */
public record LastCheck(Handle lock, Runnable check) {}
