package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.operator.Outline;
import io.oneheap.protocol.operator.Request;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * Searches from the roots for what refers to an object. Its effort is bounded, whatever the heap's
 * size, so it goes first where there are few siblings: 200 trains come before 3 million sessions.
 * Each question takes the search up where the last one left it.
 */
final class Referrers {
  static final long UNKNOWN = 0;

  /** In references met. A request counts as {@link #REQUEST_EFFORT} of them. */
  private static final int MOST_EFFORT = 400_000;

  private static final int REQUEST_EFFORT = 200;
  private static final int PAGE_IDS = 1024;

  /**
   * An object to read, or a concurrent map whose buckets are to be listed.
   *
   * @param rarity the product of the numbers of siblings on the way here
   */
  private record Step(long id, double rarity, boolean listsBuckets) {}

  private final Actives actives;
  private final Browser browser;
  private final Long2LongOpenHashMap found = new Long2LongOpenHashMap();
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingDouble(Step::rarity));
  private int effort;

  Referrers(Actives actives, Browser browser) {
    this.actives = actives;
    this.browser = browser;
    steps.add(new Step(Ids.ROOTS, 1, true));
  }

  /** Returns an object or a bucket that is nearer to a root, or {@link #UNKNOWN}. */
  long of(long id) throws IOException {
    while (!found.containsKey(id) && !steps.isEmpty() && effort < MOST_EFFORT) {
      if (steps.element().listsBuckets()) {
        listBuckets(steps.remove());
      } else {
        for (var page : nextPages().entrySet()) {
          read(page.getKey(), page.getValue());
        }
      }
    }
    return found.getOrDefault(id, UNKNOWN);
  }

  /** Takes the steps that are about as promising as the best, by stripe. */
  private Map<Integer, List<Step>> nextPages() throws IOException {
    Map<Integer, List<Step>> pages = new TreeMap<>();
    double most = 2 * steps.element().rarity();
    for (int taken = 0; taken < PAGE_IDS && !steps.isEmpty(); taken++) {
      Step step = steps.element();
      if (step.rarity() > most || step.listsBuckets()) {
        break;
      }
      pages.computeIfAbsent(actives.ownerOf(step.id()), stripe -> new ArrayList<>()).add(step);
      steps.remove();
    }
    return pages;
  }

  private void read(int stripe, List<Step> page) throws IOException {
    for (int done = 0; done < page.size() && effort < MOST_EFFORT && isServed(stripe); ) {
      effort += REQUEST_EFFORT;
      long[] ids = page.subList(done, page.size()).stream().mapToLong(Step::id).toArray();
      for (Outline object : actives.askInOwnTime(stripe, Request.outlines(ids))) {
        visit(page.get(done++), object);
      }
    }
  }

  private void visit(Step step, Outline object) throws IOException {
    LongList references = new LongArrayList();
    object.forEachReference(references::add);
    references.removeIf(id -> !Ids.isMortal(id));
    follow(step.id(), references, step.rarity() * (references.size() + 1));
    if (Shape.of(browser.nameOf(object.type())) == Shape.BUCKET && effort < MOST_EFFORT) {
      long size = 0;
      for (int stripe : actives.serving()) {
        effort += REQUEST_EFFORT;
        size += actives.ask(stripe, Request.buckets(step.id(), 0, 0)).size();
      }
      if (size > 0) {
        steps.add(new Step(step.id(), step.rarity() * size, true));
      }
    }
  }

  private void listBuckets(Step map) throws IOException {
    int stop = effort + (MOST_EFFORT - effort) / 4; // The rest is for what the buckets lead to.
    for (int stripe : actives.serving()) {
      long[] page = {0};
      while (page.length > 0 && effort <= stop) {
        effort += REQUEST_EFFORT;
        page = browser.page(stripe, map.id(), page[page.length - 1]);
        follow(map.id(), LongList.of(page), map.rarity());
      }
    }
  }

  private void follow(long referrer, LongList ids, double rarity) {
    for (int i = 0; i < ids.size() && effort++ < MOST_EFFORT; i++) {
      if (found.putIfAbsent(ids.getLong(i), referrer) == UNKNOWN) {
        steps.add(new Step(ids.getLong(i), rarity, false));
      }
    }
  }

  private boolean isServed(int stripe) {
    return actives.serving().contains(stripe);
  }
}
