package com.larkspur.shop;

import com.larkspur.shop.Shop.Departures;
import jakarta.servlet.http.HttpServletRequest;
import java.security.Principal;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Controller;
import org.springframework.ui.Model;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.mvc.support.RedirectAttributes;

/** An ordinary controller. */
@Controller
class Pages {
  private static final int LONGEST_NAME = 60;

  private final List<Train> trains;
  private final Cart cart;

  Pages(Departures departures, Cart cart) {
    this.trains = departures.trains();
    this.cart = cart;
  }

  @ModelAttribute
  void everyPage(Model model, HttpServletRequest request) {
    model.addAttribute("cart", cart);
    model.addAttribute("customer", request.getRemoteUser());
    model.addAttribute("port", request.getLocalPort());
  }

  @GetMapping("/")
  String seats(@RequestParam(defaultValue = "0") int train, Model model) {
    model.addAttribute("trains", trains);
    model.addAttribute("train", find(train, 0));
    model.addAttribute("seats", find(train, 0).seatsFor(cart.tickets()));
    return "seats";
  }

  @PostMapping("/trains/{train}/hold")
  String hold(@PathVariable int train, @RequestParam int seat, RedirectAttributes flash) {
    if (!find(train, seat).hold(seat, cart.tickets())) {
      flash.addFlashAttribute("notice", "Someone has just taken seat " + Train.label(seat) + ".");
    }
    return "redirect:/?train={train}";
  }

  @PostMapping("/trains/{train}/free")
  String free(@PathVariable int train, @RequestParam int seat) {
    find(train, seat).free(seat, cart.tickets());
    return "redirect:/?train={train}";
  }

  @GetMapping("/login")
  String login() {
    return "login";
  }

  @GetMapping("/checkout")
  String checkout() {
    return "checkout";
  }

  @PostMapping("/checkout")
  String buy(Principal customer, @RequestParam String passenger, RedirectAttributes flash) {
    if (passenger.isBlank() || passenger.length() > LONGEST_NAME) {
      flash.addFlashAttribute("notice", "Give a name of up to " + LONGEST_NAME + " characters.");
      return "redirect:/checkout";
    }
    int bought = cart.buy(customer.getName(), passenger.strip());
    flash.addFlashAttribute(
        "notice", bought == 0 ? "Your cart was empty." : "Have a good trip, " + passenger + ".");
    return "redirect:/tickets";
  }

  @GetMapping("/tickets")
  String tickets(Principal customer, Model model) {
    model.addAttribute(
        "tickets",
        trains.stream().flatMap(train -> train.soldTo(customer.getName()).stream()).toList());
    return "tickets";
  }

  private Train find(int train, int seat) {
    if (train < 0 || train >= trains.size() || !Train.hasSeat(seat)) {
      throw new ResponseStatusException(HttpStatus.NOT_FOUND);
    }
    return trains.get(train);
  }
}
