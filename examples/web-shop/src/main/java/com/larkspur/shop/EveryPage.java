package com.larkspur.shop;

import jakarta.servlet.http.HttpServletRequest;
import org.springframework.ui.Model;
import org.springframework.web.bind.annotation.ControllerAdvice;
import org.springframework.web.bind.annotation.ModelAttribute;

/** What the header and the footer show. */
@ControllerAdvice
class EveryPage {
  @ModelAttribute
  void frame(Model model, HttpServletRequest request) {
    model.addAttribute("customer", request.getRemoteUser());
    model.addAttribute("port", request.getLocalPort());
  }
}
