package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.operator.Outline;
import io.oneheap.protocol.operator.Reply.MapBucket;
import io.oneheap.protocol.operator.Request;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Visits once each object that a root reaches. It goes breadth first from all roots together, so it
 * meets an object from the nearest one. The actives only hand out pages: the walk's state is here.
 */
final class HeapWalk {
  private static final int PAGE_IDS = 1024;

  interface Visitor {
    /** A root is known by its bucket in the map of roots. */
    void visit(long id, Outline object, long rootBucket);
  }

  private record Step(long id, int root) {}

  /** One request's steps. Most of a heap may be waiting at once, so each takes only a few bytes. */
  private static final class Page {
    private final Output packed = new Output();
    private long lastId;
    int size;

    void add(long id, int root) {
      packed.writeSigned(id - lastId).writeVar(root);
      lastId = id;
      size++;
    }

    List<Step> steps() {
      List<Step> steps = new ArrayList<>(size);
      long id = 0;
      for (Input in = packed.toInput(); in.hasRemaining(); ) {
        id += in.readSigned();
        steps.add(new Step(id, in.readInt(Integer.MAX_VALUE)));
      }
      return steps;
    }
  }

  private final Actives actives;
  private final Visitor visitor;
  private final Long2ObjectOpenHashMap<LongList> bucketsByMap = new Long2ObjectOpenHashMap<>();
  private final LongList roots = new LongArrayList();

  /** For each {@linkplain Ids#run run}, a bit for each id that has been queued. */
  private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();

  /** The steps that are one reference further from the roots, by stripe. */
  private Map<Integer, Deque<Page>> next = new TreeMap<>();

  HeapWalk(Actives actives, Visitor visitor) {
    this.actives = actives;
    this.visitor = visitor;
  }

  void run() throws IOException {
    for (int stripe = 0; stripe < actives.stripes(); stripe++) {
      listBuckets(stripe);
    }
    roots.addAll(takeBucketsOf(Ids.ROOTS));
    for (int root = 0; root < roots.size(); root++) {
      enqueue(roots.getLong(root), root);
    }
    while (!next.isEmpty()) {
      Map<Integer, Deque<Page>> level = next;
      next = new TreeMap<>();
      for (var stripe : level.entrySet()) {
        while (!stripe.getValue().isEmpty()) {
          take(stripe.getKey(), stripe.getValue().remove().steps());
        }
      }
    }
  }

  /** A map's buckets lie on every stripe, so asking as each map is met would cost far more. */
  private void listBuckets(int stripe) throws IOException {
    MapBucket last = new MapBucket(0, 0);
    List<MapBucket> page;
    do {
      page = actives.askInOwnTime(stripe, Request.bucketsAfter(last));
      for (MapBucket each : page) {
        bucketsByMap.computeIfAbsent(each.map(), map -> new LongArrayList(1)).add(each.bucket());
        last = each;
      }
    } while (!page.isEmpty());
  }

  private LongList takeBucketsOf(long map) {
    return Objects.requireNonNullElse(bucketsByMap.remove(map), LongList.of());
  }

  private void take(int stripe, List<Step> steps) throws IOException {
    for (int done = 0; done < steps.size(); ) {
      long[] ids = steps.subList(done, steps.size()).stream().mapToLong(Step::id).toArray();
      for (Outline object : actives.askInOwnTime(stripe, Request.outlines(ids))) {
        visit(steps.get(done++), object);
      }
    }
  }

  private void visit(Step step, Outline object) throws IOException {
    if (object.bytes() == 0) {
      return; // It has gone since the walk heard of it.
    }
    visitor.visit(step.id(), object, roots.getLong(step.root()));
    for (long bucket : takeBucketsOf(step.id())) {
      enqueue(bucket, step.root());
    }
    LongList references = new LongArrayList();
    object.forEachReference(references::add);
    for (long id : references) {
      if (Ids.isMortal(id) && isNew(id)) {
        enqueue(id, step.root());
      }
    }
  }

  private boolean isNew(long id) {
    int bit = 1 << Ids.placeInRun(id);
    boolean isNew = (seen.get(Ids.run(id)) & bit) == 0;
    if (isNew) {
      seen.addTo(Ids.run(id), bit);
    }
    return isNew;
  }

  private void enqueue(long id, int root) throws IOException {
    Deque<Page> pages = next.computeIfAbsent(actives.ownerOf(id), stripe -> new ArrayDeque<>());
    if (pages.isEmpty() || pages.getLast().size == PAGE_IDS) {
      pages.add(new Page());
    }
    pages.getLast().add(id, root);
  }
}
