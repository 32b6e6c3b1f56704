package com.example.older;

import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.Customizer;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.stereotype.Controller;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ResponseBody;
import org.springframework.web.socket.TextMessage;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.config.annotation.EnableWebSocket;
import org.springframework.web.socket.config.annotation.WebSocketConfigurer;
import org.springframework.web.socket.handler.TextWebSocketHandler;

/** A Spring Boot 3 application with a JSP, a login and a WebSocket. It knows nothing of OneHeap. */
@SpringBootApplication
@EnableWebSocket
@Controller
public class OlderSite {
  /** Changed in place. */
  public static class Basket implements Serializable {
    private final List<String> items = new ArrayList<>();

    public List<String> getItems() {
      return items;
    }
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OlderSite.class, arguments);
  }

  @GetMapping("/add")
  String add(HttpSession session, String item) {
    if (session.getAttribute("basket") == null) {
      session.setAttribute("basket", new Basket());
    }
    ((Basket) session.getAttribute("basket")).items.add(item);
    return "forward:/basket.jsp";
  }

  @GetMapping("/about")
  @ResponseBody
  String about(HttpSession session) {
    return SpringBootVersion.getVersion() + " " + session.getMaxInactiveInterval();
  }

  @Bean
  SecurityFilterChain security(HttpSecurity http) {
    return http.authorizeHttpRequests(all -> all.anyRequest().permitAll())
        .formLogin(Customizer.withDefaults())
        .build();
  }

  @Bean
  WebSocketConfigurer echo() {
    return registry ->
        registry.addHandler(
            new TextWebSocketHandler() {
              @Override
              protected void handleTextMessage(WebSocketSession socket, TextMessage message)
                  throws IOException {
                socket.sendMessage(message);
              }
            },
            "/echo");
  }
}
