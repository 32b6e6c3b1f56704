package com.larkspur.shop;

import com.larkspur.shop.Shop.Departures;
import io.oneheap.Heap;
import io.oneheap.spring.session.OneHeapSessionRepository;
import java.util.List;
import org.springframework.stereotype.Controller;
import org.springframework.ui.Model;
import org.springframework.web.bind.annotation.GetMapping;

/** A report over every train and every visitor's cart. It takes none of their locks. */
@Controller
class RevenuePage {
  private final Heap heap;
  private final List<Train> trains;
  private final OneHeapSessionRepository sessions;

  public record Sales(Train train, int seats, int euros) {}

  public record Report(List<Sales> sales, int inCarts) {
    public int euros() {
      return sales.stream().mapToInt(Sales::euros).sum();
    }
  }

  RevenuePage(Heap heap, Departures departures, OneHeapSessionRepository sessions) {
    this.heap = heap;
    this.trains = departures.trains();
    this.sessions = sessions;
  }

  /** In a snapshot, a seat that is being sold counts once: in its cart, or as a sale. */
  @GetMapping("/revenue")
  String revenue(Model model) {
    model.addAttribute(
        "report",
        heap.snapshot(
            () -> new Report(trains.stream().map(RevenuePage::sales).toList(), inCarts())));
    model.addAttribute("visitors", sessions.count());
    return "revenue";
  }

  private static Sales sales(Train train) {
    List<Ticket> sold = train.sold();
    return new Sales(train, sold.size(), sold.stream().mapToInt(Ticket::fare).sum());
  }

  private int inCarts() {
    return sessions.stream()
        .mapToInt(each -> each.getAttribute(Cart.ATTRIBUTE) instanceof Cart cart ? cart.total() : 0)
        .sum();
  }
}
