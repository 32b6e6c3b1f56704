package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;

/**
 * A <i>bundle</i> is a handle on probation, its <i>root</i>, and the objects that came unasked with
 * its copy, its <i>members</i>. Only the root's uses are counted and remembered, and the bundle
 * stays or goes whole. That decides what is cached, and never what a thread may read.
 */
final class Bundles {
  private static final Handle[] NO_MEMBERS = {};

  private Bundles() {}

  static int sizeOf(Handle handle) {
    return handle.members == null ? 1 : 1 + handle.members.length;
  }

  static long bytesOf(Handle root) {
    long bytes = root.cachedBytes;
    for (Handle member : membersOf(root)) {
      bytes += member.cachedBytes;
    }
    return bytes;
  }

  static Handle[] membersOf(Handle handle) {
    return handle.members == null ? NO_MEMBERS : handle.members;
  }

  static boolean isAnyInUse(Handle root) {
    for (Handle member : membersOf(root)) {
      if (member.pins > 0
          || member.drafts() > 0
          || (member.lock != null && member.lock.isInUse())) {
        return true;
      }
    }
    return root.pins > 0;
  }

  /** Gives a handle's members entries of their own, with its uses. They are not yet queued. */
  static Handle[] unbundle(Handle root) {
    Handle[] members = root.members;
    if (members == null) {
      return NO_MEMBERS;
    }
    root.members = null;
    for (Handle member : members) {
      member.uses = root.uses;
      member.closeUses = root.closeUses;
      member.usedAtTick = root.usedAtTick;
      member.gapTicks = root.gapTicks;
      member.queuedAtTick = root.queuedAtTick;
      member.isSpared = false;
      member.watched = true;
    }
    return members;
  }
}
