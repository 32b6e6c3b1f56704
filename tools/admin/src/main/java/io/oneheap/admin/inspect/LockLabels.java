package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser.Cells;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which object a lock belongs to, by a path from a root and by its fields: {@code trains["IC
 * 7"].seats {free=12}}. Either part is left out if it is not known.
 */
public final class LockLabels {
  private final Browser browser;
  private final Referrers referrers;

  public LockLabels(Actives actives, Browser browser) {
    this.browser = browser;
    this.referrers = new Referrers(actives, browser);
  }

  public String of(long lock) throws IOException {
    long id = Ids.isGuard(lock) ? Ids.guarded(lock) : lock;
    String label;
    if (!Ids.isBucket(id)) {
      label = pathTo(id) + " " + Texts.ofFields(browser.reference(id, 1).fields());
    } else {
      label = Ids.isNamed(id) || Ids.isWaits(id) ? "" : entryIn(id);
    }
    return Texts.cut(label.strip(), "...");
  }

  private String entryIn(long bucket) throws IOException {
    long map = browser.mapOf(bucket);
    if (map == Ids.ROOTS) {
      return Texts.ofKey(browser.nameOfRootIn(bucket));
    }
    List<Cell> cells = Ids.isMortal(map) ? browser.inBucket(bucket, map, "") : List.of();
    return cells.isEmpty() ? "" : pathTo(map) + Texts.ofStep(browser, cells.get(0));
  }

  private String pathTo(long id) throws IOException {
    long referrer = referrers.of(id);
    if (referrer == Referrers.UNKNOWN) {
      return "";
    } else if (Ids.isBucket(referrer)) {
      return entryIn(referrer);
    }
    for (Cell cell :
        browser.cells(referrer, Integer.MAX_VALUE).map(Cells::first).orElse(List.of())) {
      if (refers(cell.value(), id) || refers(cell.key(), id)) {
        return pathTo(referrer) + Texts.ofStep(browser, cell);
      }
    }
    return ""; // It has moved since the search.
  }

  private static boolean refers(@Nullable Object stored, long id) {
    return stored instanceof Composite value
        ? value.parts().stream().anyMatch(part -> refers(part, id))
        : stored instanceof Ref ref && ref.id() == id;
  }
}
