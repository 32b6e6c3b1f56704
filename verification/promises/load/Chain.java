package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.now;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Data under a hot lock that moves between the nodes. Each section links new objects to it, and
 * reads and changes those of the holders before it.
 */
final class Chain {
  private static final String KEY = "chain0";
  private static final int KEPT = 12;

  static final class Link {
    final long count, id;
    final List<BigDecimal> prices = new ArrayList<>();

    /** How many later sections have passed it. */
    long passes;

    Link(long count, long id) {
      this.count = count;
      this.id = id;
      prices.add(BigDecimal.valueOf(id, 2));
    }
  }

  private final List<Link> links = new ArrayList<>();
  private final Map<Long, Link> byCount = new HashMap<>();
  private Link newest;

  static void start() {
    Load.steadyLoop("chain", 60, Chain::write);
  }

  private static void write() {
    record Done(Cell.Look look, String result) {}
    Chain chain = World.thing("chain");
    Cell cell = World.cell(KEY);
    long start = now(), id = begin("write", KEY);
    Done done =
        Writes.under(
            KEY,
            token -> {
              Cell.Look look = new Cell.Look(cell.count, cell.last, chain.fits(cell));
              String result = Writes.append(KEY, id, token);
              chain.link(new Link(cell.count, id));
              return new Done(look, result);
            });
    Writes.saved(id, done.result);
    Reads.record("fresh", KEY, done.look, start, 0, 0);
  }

  private void link(Link link) {
    if (newest != null) {
      newest.passes++;
    }
    newest = link;
    links.add(link);
    byCount.put(link.count, link);
    if (links.size() > KEPT) {
      byCount.remove(links.remove(0).count);
    }
  }

  private boolean fits(Cell cell) {
    long count = cell.count - links.size();
    boolean fits = links.size() == Math.min(cell.count, KEPT) && byCount.size() == links.size();
    for (Link link : links) {
      fits &=
          link.count == ++count
              && byCount.get(count) == link
              && link.passes == (link == newest ? 0 : 1)
              && link.prices.equals(List.of(BigDecimal.valueOf(link.id, 2)));
    }
    return fits && (newest == null ? 0 : newest.id) == cell.last;
  }
}
