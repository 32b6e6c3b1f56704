package io.oneheap.stripe.locks;

import io.oneheap.protocol.Mode;

/**
 * Packs one node's grant into a long, since a stripe has millions: its token, its mode, and how
 * much of it the node may <i>keep</i>. That is less than the mode while a recall is out, and during
 * a check-in until the node has claimed the grant. The value 0 is no grant.
 */
@SuppressWarnings("EnumOrdinal")
public // never leaves the process
final class Grant {
  private static final int MODE_BITS = 2;
  private static final int MODE_MASK = (1 << MODE_BITS) - 1;
  private static final Mode[] MODES = Mode.values();

  public static final long MAX_TOKEN = Long.MAX_VALUE >>> (2 * MODE_BITS);

  private Grant() {}

  static long of(long token, Mode mode, Mode keep) {
    return token << (2 * MODE_BITS) | (long) mode.ordinal() << MODE_BITS | keep.ordinal();
  }

  static long token(long grant) {
    return grant >>> (2 * MODE_BITS);
  }

  static Mode mode(long grant) {
    return MODES[(int) (grant >>> MODE_BITS) & MODE_MASK];
  }

  static Mode keep(long grant) {
    return MODES[(int) grant & MODE_MASK];
  }

  static long keeping(long grant, Mode keep) {
    return of(token(grant), mode(grant), keep);
  }

  static long lowered(long grant, Mode mode) {
    return of(token(grant), mode, mode.covers(keep(grant)) ? keep(grant) : mode);
  }
}
