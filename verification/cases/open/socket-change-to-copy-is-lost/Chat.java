package check;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.springframework.context.annotation.Configuration;
import org.springframework.messaging.handler.annotation.MessageMapping;
import org.springframework.messaging.handler.annotation.SendTo;
import org.springframework.messaging.simp.SimpMessageHeaderAccessor;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;
import org.springframework.web.socket.TextMessage;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.config.annotation.EnableWebSocket;
import org.springframework.web.socket.config.annotation.EnableWebSocketMessageBroker;
import org.springframework.web.socket.config.annotation.StompEndpointRegistry;
import org.springframework.web.socket.config.annotation.WebSocketConfigurer;
import org.springframework.web.socket.config.annotation.WebSocketHandlerRegistry;
import org.springframework.web.socket.config.annotation.WebSocketMessageBrokerConfigurer;
import org.springframework.web.socket.handler.TextWebSocketHandler;
import org.springframework.web.socket.server.support.HttpSessionHandshakeInterceptor;

/**
 * Handlers reach the session's attributes in Spring's usual way, through
 * HttpSessionHandshakeInterceptor.
 */
@RestController
public class Chat {
  /** A session attribute that is kept as a copy. */
  public static class Booking implements Serializable {
    public List<String> seats = new ArrayList<>();

    synchronized void add(String seat) {
      seats.add(seat);
    }

    synchronized String list() {
      return "seats " + seats;
    }
  }

  /** Jackson makes this booking's list, so the session keeps it as a copy. */
  @PostMapping("/copied")
  String copied(HttpSession session, @RequestBody Booking booking) {
    session.setAttribute("booking", booking);
    return "begun";
  }

  @PostMapping("/shared")
  String shared(HttpSession session, @RequestBody Booking booking) {
    booking.seats = new ArrayList<>(booking.seats);
    return copied(session, booking);
  }

  @GetMapping("/add")
  String add(@SessionAttribute Booking booking, @RequestParam String seat) {
    return change(booking, seat);
  }

  @GetMapping("/seats")
  String seats(@SessionAttribute Booking booking) {
    return booking.list();
  }

  @MessageMapping("/add")
  @SendTo("/topic/seats")
  String message(SimpMessageHeaderAccessor headers, String seat) {
    return change(headers.getSessionAttributes().get("booking"), seat);
  }

  static String change(Object booking, String seat) {
    try {
      if (!seat.equals("list")) {
        ((Booking) booking).add(seat);
      }
      return ((Booking) booking).list();
    } catch (RuntimeException e) {
      return "refused " + e;
    }
  }

  /** The application's Spring configuration. */
  @Configuration
  @EnableWebSocket
  @EnableWebSocketMessageBroker
  public static class Endpoints implements WebSocketConfigurer, WebSocketMessageBrokerConfigurer {
    @Override
    public void registerStompEndpoints(StompEndpointRegistry registry) {
      registry.addEndpoint("/stomp").addInterceptors(new HttpSessionHandshakeInterceptor());
    }

    @Override
    public void registerWebSocketHandlers(WebSocketHandlerRegistry registry) {
      registry
          .addHandler(
              new TextWebSocketHandler() {
                @Override
                protected void handleTextMessage(WebSocketSession socket, TextMessage seat)
                    throws Exception {
                  socket.sendMessage(
                      new TextMessage(
                          change(socket.getAttributes().get("booking"), seat.getPayload())));
                }
              },
              "/plain")
          .addInterceptors(new HttpSessionHandshakeInterceptor());
    }
  }
}
