package io.oneheap.stripe.session;

import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.link.Message.Pong;
import io.oneheap.stripe.commit.Timeline;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Carries the saved {@link Timeline} on during one view. It takes the time from any server whose
 * boot is on record, and logs the clocks of the others. If none is, and no {@link DateVote} tells
 * the time, a new timeline starts.
 */
public final class Timekeeper {
  /** A mirror read its clock at some time since the ping, so an older answer only votes. */
  private static final long FRESH_MILLIS = 500;

  /** A clock that has drifted this far from its record is logged again. */
  private static final long DRIFT_MILLIS = 2 * FRESH_MILLIS;

  private final Timeline saved;
  private final Appender log;
  private final Supplier<Uptime> uptime;
  private final Supplier<List<Pong>> pongs;
  private final InstantSource calendar;

  /** The leads that this view has logged, by boot. They may not be saved yet. */
  private final Long2LongMap logged = new Long2LongArrayMap();

  /** Each mirror's last answer with a date, by its clock's name. It votes even if it has gone. */
  private final Map<Long, Pong> voters = new TreeMap<>();

  private boolean knowsTime;
  private long timeline;
  private long ownLeadMillis;

  public Timekeeper(
      Timeline saved,
      Appender log,
      Supplier<Uptime> uptime,
      Supplier<List<Pong>> pongs,
      InstantSource calendar) {
    this.saved = saved;
    this.log = log;
    this.uptime = uptime;
    this.pongs = pongs;
    this.calendar = calendar;
  }

  /** Only this starts a timeline. Until a node asks, a server that knows the old one may return. */
  ActiveClock read() {
    tick();
    Uptime now = uptime.get();
    if (!knowsTime) {
      DateVote.millis(saved, votesAt(now))
          .ifPresentOrElse(
              millis -> follow(saved.name(), millis - now.millis()),
              () -> follow(HashCommon.mix(now.boot()) + now.millis(), -now.millis()));
      tick();
    }
    return new ActiveClock(timeline, now.millis() + ownLeadMillis, calendar.millis());
  }

  void tick() {
    Uptime now = uptime.get();
    List<Uptime> clocks = clocksAt(now);
    if (!knowsTime) {
      noteVoters();
      // A suspended machine's clock falls behind, so the latest time is the true one.
      clocks.stream()
          .flatMapToLong(clock -> saved.millisAt(clock).stream())
          .max()
          .ifPresent(millis -> follow(saved.name(), millis - now.millis()));
    }
    if (knowsTime) {
      long elapsedMillis = now.millis() + ownLeadMillis;
      clocks.forEach(clock -> note(clock, elapsedMillis));
      datesOf(clocks).forEach(date -> note(date, elapsedMillis));
      if (now.date() != null) {
        note(DateVote.asActives(now.date()), elapsedMillis);
      }
    }
  }

  private void noteVoters() {
    for (Pong pong : pongs.get()) {
      Uptime date = pong.uptime().date();
      if (date != null) {
        voters.put(date.boot(), pong);
      }
    }
  }

  private List<Uptime> votesAt(Uptime now) {
    noteVoters();
    List<Uptime> clocks = new ArrayList<>(List.of(now));
    for (Pong pong : voters.values()) {
      clocks.add(pong.uptime().after(now.millis() - pong.pingSentMillis()));
    }
    return datesOf(clocks);
  }

  private static List<Uptime> datesOf(List<Uptime> clocks) {
    return clocks.stream().map(Uptime::date).filter(Objects::nonNull).toList();
  }

  private List<Uptime> clocksAt(Uptime now) {
    List<Uptime> clocks = new ArrayList<>(List.of(now));
    for (Pong pong : pongs.get()) {
      long ageMillis = now.millis() - pong.pingSentMillis();
      if (ageMillis < FRESH_MILLIS) {
        clocks.add(pong.uptime().after(ageMillis));
      }
    }
    return clocks;
  }

  private void follow(long name, long leadMillis) {
    knowsTime = true;
    timeline = name;
    ownLeadMillis = leadMillis;
  }

  private void note(Uptime clock, long elapsedMillis) {
    long lead = elapsedMillis - clock.millis();
    if (!logged.containsKey(clock.boot())
        || Math.abs(lead - logged.get(clock.boot())) > DRIFT_MILLIS) {
      logged.put(clock.boot(), lead);
      log.append(out -> Records.uptime(out, timeline, clock.boot(), lead));
    }
  }
}
