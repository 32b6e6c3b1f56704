package io.oneheap.systemtests.calls;

import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The stock, and collections of its parts. */
class Shop {
  final Stock stock = new Stock();
  final List<Object> list = new ArrayList<>(List.of(stock.free, stock.gap, stock.sold));
  final List<Object> linked = new LinkedList<>(list);
  final List<Object> copying = new CopyOnWriteArrayList<>(list);
  final Collection<Object> deque = new ArrayDeque<>(list);
  final Map<String, Object> sorted =
      new TreeMap<>(Map.of("a", stock.free, "b", stock.gap, "c", stock.sold));
  final Map<String, Object> map = new LinkedHashMap<>(sorted);
  final List<Object> immutable = List.copyOf(list);
  final Set<Object> immutableSet = Set.of(stock);
  final Map<String, Object> immutableMap = Map.of("stock", stock);
  final List<List<Object>> nested = List.of(immutable);
  final Object[] array = list.toArray();
  final Parts record = new Parts(stock.free, stock.gap, stock.sold);
  final PartList inheriting = new PartList(immutable);
  final Unrelated unrelated = new Unrelated();
  final Label label = new Label(stock, unrelated);
  final Tag tag = new Tag(stock, unrelated);

  static class PartList extends AbstractCollection<Object> {
    private final List<Object> parts;

    PartList(List<Object> parts) {
      this.parts = parts;
    }

    @Override
    public Iterator<Object> iterator() {
      return parts.iterator();
    }

    @Override
    public int size() {
      return parts.size();
    }
  }

  record Parts(Object free, Object gap, Object sold) {}

  /** Takes only locks that do not guard the stock. */
  record Tag(Stock stock, Unrelated unrelated) {
    @Override
    public String toString() {
      String free = stock.free.value + Gap.cross();
      unrelated.enter();
      return free + " " + (unrelated.adder.sum() + stock.sold.value);
    }
  }

  record Label(Stock stock, Unrelated unrelated) {
    @Override
    public String toString() {
      String free = stock.free.value + Gap.cross();
      return free + " " + (unrelated.adder.sum() + stock.soldNow());
    }
  }
}
