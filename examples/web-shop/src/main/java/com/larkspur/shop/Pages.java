package com.larkspur.shop;

import com.larkspur.shop.Shop.Departures;
import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import java.security.Principal;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Controller;
import org.springframework.ui.Model;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import org.springframework.web.servlet.mvc.support.RedirectAttributes;

/** An ordinary controller. */
@Controller
class Pages {
  private static final int LONGEST_NAME = 60;

  private final Heap heap;
  private final List<Train> trains;
  private final BoxOffice office;
  private final Fares fares;
  private final Cart cart;

  Pages(Heap heap, Departures departures, BoxOffice office, Fares fares, Cart cart) {
    this.heap = heap;
    this.trains = departures.trains();
    this.office = office;
    this.fares = fares;
    this.cart = cart;
  }

  @GetMapping("/")
  String seats(@RequestParam(defaultValue = "0") int train, Model model) {
    model.addAttribute("trains", trains);
    model.addAttribute("train", find(train, 0));
    model.addAttribute("seats", find(train, 0).seatsFor(cart.held()));
    model.addAttribute("fares", trains.stream().map(fares::of).toList());
    model.addAttribute("bill", cart.bill());
    return "seats";
  }

  @GetMapping("/trains/{train}/seats")
  SseEmitter liveSeats(@PathVariable int train) {
    return new SeatFeed(find(train, 0), cart.held()).start(heap);
  }

  @PostMapping("/trains/{train}/hold")
  String hold(@PathVariable int train, @RequestParam int seat, RedirectAttributes flash) {
    try {
      if (!office.hold(find(train, seat), seat, cart)) {
        flash.addFlashAttribute("notice", "Someone has just taken seat " + Train.label(seat) + ".");
      }
    } catch (LockBusyException e) {
      flash.addFlashAttribute("notice", "This train is in great demand. Please try again.");
    }
    return "redirect:/?train={train}";
  }

  @PostMapping("/trains/{train}/free")
  String free(@PathVariable int train, @RequestParam int seat) {
    Ticket ticket = find(train, seat).ticketFor(seat);
    if (ticket != null && cart.held().contains(ticket)) {
      cart.remove(ticket);
    }
    return "redirect:/?train={train}";
  }

  @GetMapping("/login")
  String login() {
    return "login";
  }

  @GetMapping("/checkout")
  String checkout(Model model) {
    model.addAttribute("bill", cart.bill());
    return "checkout";
  }

  @PostMapping("/checkout")
  String buy(
      Principal customer,
      @RequestParam String passenger,
      @RequestParam int total,
      RedirectAttributes flash) {
    if (passenger.isBlank() || passenger.length() > LONGEST_NAME) {
      flash.addFlashAttribute("notice", "Give a name of up to " + LONGEST_NAME + " characters.");
      return "redirect:/checkout";
    }
    if (!office.sell(cart, total, customer.getName(), passenger.strip())) {
      flash.addFlashAttribute("notice", "Your cart has changed, so nothing was bought.");
      return "redirect:/checkout";
    }
    flash.addFlashAttribute("notice", "Have a good trip, " + passenger.strip() + ".");
    return "redirect:/tickets";
  }

  @GetMapping("/tickets")
  String tickets(Principal customer, Model model) {
    model.addAttribute(
        "tickets",
        trains.stream()
            .flatMap(train -> train.sold().stream())
            .filter(ticket -> ticket.isOwnedBy(customer.getName()))
            .toList());
    return "tickets";
  }

  private Train find(int train, int seat) {
    if (train < 0 || train >= trains.size() || !Train.hasSeat(seat)) {
      throw new ResponseStatusException(HttpStatus.NOT_FOUND);
    }
    return trains.get(train);
  }
}
