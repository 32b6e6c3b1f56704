package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.base.Uptime;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.OptionalLong;

/**
 * A stripe's count of elapsed time, saved as how far it is ahead of each server's monotonic clock.
 * So any of those clocks can tell it, however long the servers were stopped.
 */
public final class Timeline {
  private static final int KEPT_BOOTS = 16;

  private final Long2LongLinkedOpenHashMap leadsByBoot = new Long2LongLinkedOpenHashMap();
  private long name;

  public long name() {
    return name;
  }

  /** Returns the elapsed time at a reading, unless its boot is unknown. */
  public OptionalLong millisAt(Uptime uptime) {
    return leadsByBoot.containsKey(uptime.boot())
        ? OptionalLong.of(uptime.millis() + leadsByBoot.get(uptime.boot()))
        : OptionalLong.empty();
  }

  void add(long timeline, long boot, long leadMillis) {
    if (timeline != name) {
      name = timeline;
      leadsByBoot.clear();
    }
    leadsByBoot.putAndMoveToLast(boot, leadMillis);
    if (leadsByBoot.size() > KEPT_BOOTS) {
      leadsByBoot.removeFirstLong();
    }
  }

  Output write(Output out) {
    leadsByBoot.forEach((boot, lead) -> out.writeFixed(name).writeFixed(boot).writeSigned(lead));
    return out;
  }

  void restore(Input in) {
    while (in.hasRemaining()) {
      add(in.readFixed(), in.readFixed(), in.readSigned());
    }
  }
}
