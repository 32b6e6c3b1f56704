package com.example.site;

import jakarta.servlet.http.HttpSession;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.event.EventListener;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A session's class that needs a setting, which the application loads as it finishes starting. */
@RestController
class FarePages {
  private static volatile String loadedCurrency = "not loaded";

  static class Fare {
    static final String CURRENCY = loadedCurrency;
  }

  @EventListener(ApplicationReadyEvent.class)
  void loadSettings() {
    loadedCurrency = "EUR";
  }

  @GetMapping("/fare")
  String fare(HttpSession session) {
    session.setAttribute("fare", new Fare());
    return Fare.CURRENCY;
  }
}
