package io.oneheap.bench.workload;

import com.larkspur.Notice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Booking, while the last node keeps changing a notice that every node reads without a lock. Its
 * items and counters are booking's, and then one for the notice.
 */
final class Fanout implements Workload {
  private static final int READS_PER_SECOND = 100;

  /** Each waits until its change is saved: at 10,000 a second, these allow 12 ms for that. */
  private static final int WRITER_THREADS = 128;

  private final Notice notice;
  private final Scale scale;
  private final Booking booking;

  Fanout(Notice notice, Desk desk, Scale scale) {
    this.notice = notice;
    this.scale = scale;
    this.booking = Booking.atHome(desk, scale);
  }

  @Override
  public int items() {
    return booking.items() + 1;
  }

  @Override
  public int counters() {
    return items();
  }

  @Override
  public void load(int item) {
    if (item < booking.items()) {
      booking.load(item);
    }
  }

  @Override
  public Client client(Post post, int thread, SplittableRandom random) {
    return booking.client(post, thread, random);
  }

  @Override
  public List<Chore> chores(Post post, double perSecond, SplittableRandom random) {
    List<Chore> chores = new ArrayList<>();
    if (perSecond > 0) {
      chores.add(new Chore(READS_PER_SECOND, List.of(new Reader(post)), /* mustFinish= */ false));
      if (post.node() == scale.nodes() - 1) {
        List<Client> writers = Collections.nCopies(WRITER_THREADS, () -> change(post.ledger()));
        chores.add(new Chore(perSecond, writers, /* mustFinish= */ false));
      }
    }
    return chores;
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    if (item < booking.items()) {
      booking.audit(item, ledgers, findings);
    } else {
      findings.count("the notice", notice.revision(), ledgers.expected(item));
    }
  }

  private RequestClass change(Ledger ledger) {
    ledger.begin(booking.items());
    notice.post();
    ledger.end(booking.items(), true);
    return RequestClass.NOTICE_CHANGE;
  }

  /**
   * Records the age of what it reads. That is an upper bound on staleness: it also holds the time
   * for which that version was being saved, and for which it was the newest.
   */
  private final class Reader implements Client {
    private final Post post;
    private long firstReadMillis;
    private long newestMillis;

    Reader(Post post) {
      this.post = post;
    }

    @Override
    public RequestClass request() {
      if (firstReadMillis == 0) {
        firstReadMillis = System.currentTimeMillis(); // Nothing was posted between two phases.
      }
      long postedAtMillis = notice.postedAtMillis();
      if (postedAtMillis < newestMillis) {
        throw new AssertionError("The notice went back to an earlier version");
      }
      newestMillis = postedAtMillis;
      long ageMillis = System.currentTimeMillis() - Math.max(postedAtMillis, firstReadMillis);
      post.staleMillis().accept(Math.max(0, ageMillis));
      return RequestClass.NOTICE_READ;
    }
  }
}
