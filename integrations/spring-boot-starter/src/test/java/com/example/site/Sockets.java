package com.example.site;

import java.io.IOException;
import org.apache.tomcat.websocket.Constants;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.context.annotation.Configuration;
import org.springframework.web.socket.TextMessage;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.adapter.standard.StandardWebSocketSession;
import org.springframework.web.socket.config.annotation.EnableWebSocket;
import org.springframework.web.socket.config.annotation.EnableWebSocketMessageBroker;
import org.springframework.web.socket.config.annotation.StompEndpointRegistry;
import org.springframework.web.socket.config.annotation.WebSocketConfigurer;
import org.springframework.web.socket.config.annotation.WebSocketHandlerRegistry;
import org.springframework.web.socket.config.annotation.WebSocketMessageBrokerConfigurer;
import org.springframework.web.socket.handler.TextWebSocketHandler;

/** A socket that Tomcat tracks, and one over SockJS that no container does. */
@Configuration
@EnableWebSocket
@EnableWebSocketMessageBroker
@ConditionalOnBooleanProperty(name = "oneheap.enabled", matchIfMissing = true)
class Sockets implements WebSocketConfigurer, WebSocketMessageBrokerConfigurer {
  @Override
  public void registerWebSocketHandlers(WebSocketHandlerRegistry registry) {
    registry.addHandler(
        new TextWebSocketHandler() {
          /** Leaves Tomcat as little time for sending a close as a pause of the JVM would. */
          @Override
          public void afterConnectionEstablished(WebSocketSession socket) {
            ((StandardWebSocketSession) socket)
                .getNativeSession()
                .getUserProperties()
                .put(Constants.ABNORMAL_SESSION_CLOSE_SEND_TIMEOUT_PROPERTY, 1L);
          }

          @Override
          protected void handleTextMessage(WebSocketSession socket, TextMessage message)
              throws IOException {
            socket.sendMessage(message);
          }
        },
        "/echo");
  }

  @Override
  public void registerStompEndpoints(StompEndpointRegistry registry) {
    registry.addEndpoint("/stomp").withSockJS();
  }
}
