package io.oneheap.spring;

import io.oneheap.cluster.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/** A WebSocket to a site's {@code /echo}. */
final class EchoSocket implements WebSocket.Listener {
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final WebSocket socket;

  EchoSocket(Client user, SiteNode node) {
    this(user, node, "/echo");
  }

  EchoSocket(Client user, SiteNode node, String path) {
    socket =
        HttpClient.newHttpClient()
            .newWebSocketBuilder()
            .header("Cookie", user.cookie())
            .buildAsync(URI.create("ws://" + Ports.HOST + ":" + node.port() + path), this)
            .join();
  }

  String echo(String text) throws InterruptedException {
    socket.sendText(text, true).join();
    return next();
  }

  /** Waits for a message, or for the close and its code. */
  String next() throws InterruptedException {
    return heard.take();
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    heard.add(text.toString());
    from.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    heard.add("closed " + code);
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable error) {
    heard.add(error.toString());
  }
}
