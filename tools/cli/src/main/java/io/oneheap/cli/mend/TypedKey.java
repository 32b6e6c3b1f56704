package io.oneheap.cli.mend;

import static io.oneheap.runtime.types.StableHash.combine;
import static io.oneheap.runtime.types.StableHash.ofBits;
import static io.oneheap.runtime.types.StableHash.ofText;

import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Browser.Cells;
import io.oneheap.admin.inspect.Browser.Entry;
import io.oneheap.admin.inspect.Browser.Reference;
import io.oneheap.admin.inspect.Browser.Value;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Shape;
import io.oneheap.admin.inspect.Texts;
import io.oneheap.protocol.BucketLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A key as an operator types it: one text, or one for each part of a record. The command has none
 * of the program's classes, so it looks in each bucket where a key with such texts could be.
 */
public record TypedKey(List<String> texts) {
  /** The buckets to try grow about threefold with each part. */
  private static final int MOST_HASHED_PARTS = 6;

  /**
   * Returns the one entry that has this key. {@code searches} allows reading all of a large map.
   */
  public Cell findIn(Browser browser, long id, Cells object, boolean searches) throws IOException {
    if (object.shape() == Shape.FIELDS) {
      throw new Refusal("A %s has fields, and no keys.", object.type());
    }
    Browser.Filter filter = cell -> matches(browser.showKey(cell));
    List<Cell> found;
    if (object.shape() != Shape.BUCKET) {
      found = keep(browser.cells(id, Integer.MAX_VALUE).orElse(object).first(), filter);
    } else {
      found = keep(inLikelyBuckets(browser, id, object.type()), filter);
      if (found.isEmpty() && !searches && object.size() > Browser.MAX_ENTRIES) {
        throw new Refusal(
            "No string, number, enum, date or plain record among the keys is %s. For a key of"
                + " another kind, add --search, which reads all %,d entries.",
            this, object.size());
      } else if (found.isEmpty()) {
        found = browser.inBuckets(id, object.type(), 2, filter);
      }
    }
    if (found.size() > 1) { // Such as 12 and "12".
      List<Cell> exact = keep(found, cell -> isPrintedSo(browser.showKey(cell)));
      if (exact.size() != 1) {
        throw new Refusal(
            "Several keys are %s, such as %s and %s.",
            this, Texts.of(browser.showKey(found.get(0))), Texts.of(browser.showKey(found.get(1))));
      }
      found = exact;
    }
    if (found.isEmpty()) {
      throw new Refusal("The %s %s has no key %s.", object.type(), Browser.text(id), this);
    }
    return found.get(0);
  }

  private static List<Cell> keep(List<Cell> cells, Browser.Filter filter) throws IOException {
    List<Cell> kept = new ArrayList<>();
    for (Cell cell : cells) {
      if (filter.keeps(cell)) {
        kept.add(cell);
      }
    }
    return kept;
  }

  private boolean matches(@Nullable Object key) {
    List<String> leaves = new ArrayList<>();
    addLeaves(key, leaves);
    return leaves.equals(texts)
        || isPrintedSo(key)
        || (key instanceof Reference object && texts.equals(List.of(object.id())));
  }

  private boolean isPrintedSo(@Nullable Object key) {
    return texts.equals(List.of(Texts.of(key)));
  }

  private static void addLeaves(@Nullable Object part, List<String> leaves) {
    if (part instanceof Value value) {
      value.parts().forEach(each -> addLeaves(each, leaves));
    } else if (part instanceof Reference object && !object.fields().isEmpty()) {
      object.fields().stream().map(Entry::value).forEach(each -> addLeaves(each, leaves));
    } else {
      leaves.add(part instanceof Reference object ? object.id() : String.valueOf(part));
    }
  }

  private List<Cell> inLikelyBuckets(Browser browser, long map, String type) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (long hash : texts.size() > MOST_HASHED_PARTS ? Set.<Long>of() : hashes()) {
      cells.addAll(browser.inBucket(BucketLayout.bucketOf(combine(hash, map)), map, type));
    }
    return cells;
  }

  /** This follows the runtime's {@code KeyHash}, and {@code MendingIT} keeps the two in step. */
  private Set<Long> hashes() {
    List<Long> partial = List.of((long) texts.size());
    for (String text : texts) {
      Set<Long> next = hashesOf(text);
      partial =
          partial.stream().flatMap(sofar -> next.stream().map(n -> combine(sofar, n))).toList();
    }
    Set<Long> hashes = new LinkedHashSet<>(texts.size() == 1 ? hashesOf(texts.get(0)) : Set.of());
    partial.forEach(hash -> hashes.add(ofBits(hash)));
    return hashes;
  }

  @SuppressWarnings("EmptyCatch")
  private static Set<Long> hashesOf(String text) {
    Set<Long> hashes = new LinkedHashSet<>();
    hashes.add(ofText(text)); // A string or an enum constant.
    hashes.add(ofBits(combine(1, ofText(text)))); // A value that is stored as text, such as a UUID.
    if (text.matches("\".*\"")) {
      hashes.add(ofText(text.substring(1, text.length() - 1)));
    } else if (text.length() == 1) {
      hashes.add(ofBits(text.charAt(0)));
    } else if (text.matches("true|false|null")) {
      hashes.add(ofBits(text.equals("true") ? 1 : 0));
    }
    try {
      hashes.add(
          ofBits(
              text.contains(".")
                  ? Double.doubleToLongBits(Double.parseDouble(text))
                  : Long.parseLong(text.replaceFirst("^@", ""))));
    } catch (NumberFormatException e) {
      // It is no number, and no object's id.
    }
    return hashes;
  }

  @Override
  public String toString() {
    return String.join(", ", texts);
  }
}
