package io.oneheap.web;

import com.larkspur.Seat;
import com.larkspur.Session;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.SummingPage;
import java.util.NoSuchElementException;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/** Every product's controller. A timed request reads every field, and answers with their sum. */
@RestController
final class Pages {
  private final Desk desk;

  Pages(Desk desk) {
    this.desk = desk;
  }

  @PostMapping("/open")
  void open(int customer, @RequestBody String session) {
    desk.open(customer, Messages.read(session, Session.class));
  }

  @PostMapping("/schedule")
  void schedule(int train) {
    desk.schedule(train);
  }

  @GetMapping("/view")
  String view(int customer) {
    SummingPage page = new SummingPage();
    desk.view(customer, page);
    return Long.toString(page.sum());
  }

  @PostMapping("/advance")
  String advance(int customer, int step) {
    SummingPage page = new SummingPage();
    desk.advance(customer, step, page);
    return Long.toString(page.sum());
  }

  /** The code of the seat that it took, if any, follows the sum and a space. */
  @PostMapping("/take")
  String take(int customer, int step, long seat) {
    SummingPage page = new SummingPage();
    String taken =
        desk.takeSeat(customer, step, Seat.of(seat), page).map(it -> " " + it.code()).orElse("");
    return page.sum() + taken;
  }

  @PostMapping("/free")
  String free(int customer, int step, long seat) {
    SummingPage page = new SummingPage();
    desk.freeSeat(customer, step, Seat.of(seat), page);
    return Long.toString(page.sum());
  }

  @GetMapping("/listing")
  String listing(int customer) {
    Listing page = new Listing();
    desk.view(customer, page);
    return page.toString();
  }

  @GetMapping("/seats")
  String seats(int train) {
    return Messages.write(desk.seats(train));
  }

  @ExceptionHandler
  @ResponseStatus(HttpStatus.NOT_FOUND)
  String missing(NoSuchElementException e) {
    return String.valueOf(e.getMessage());
  }
}
