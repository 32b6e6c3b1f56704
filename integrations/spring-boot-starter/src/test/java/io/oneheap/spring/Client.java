package io.oneheap.spring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.site.Site;
import io.oneheap.cluster.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/** One user, whose cookie goes to whichever node a test names. It follows no redirects. */
final class Client {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private volatile String cookie = "none=none";

  static Client withSession(String id) {
    Client client = new Client();
    client.cookie = "SESSION=" + Base64.getEncoder().encodeToString(id.getBytes(US_ASCII));
    return client;
  }

  String cookie() {
    return cookie;
  }

  /** Returns a client that keeps the present cookie. */
  Client copy() {
    Client copy = new Client();
    copy.cookie = cookie;
    return copy;
  }

  HttpRequest.Builder request(SiteNode node, String path) {
    return HttpRequest.newBuilder(URI.create("http://" + Ports.HOST + ":" + node.port() + path))
        .header("Cookie", cookie);
  }

  <T> CompletableFuture<HttpResponse<T>> send(
      HttpRequest.Builder request, HttpResponse.BodyHandler<T> body) {
    return HTTP.sendAsync(request.build(), body)
        .thenApply(
            response -> {
              response.headers().firstValue("Set-Cookie").ifPresent(c -> cookie = c.split(";")[0]);
              return response;
            });
  }

  HttpResponse<String> visit(SiteNode node, String path) {
    return send(request(node, path), BodyHandlers.ofString()).join();
  }

  String get(SiteNode node, String path) {
    HttpResponse<String> response = visit(node, path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  HttpResponse<String> post(SiteNode node, String path, String token, String form) {
    HttpRequest.Builder request =
        request(node, path)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header("X-CSRF-TOKEN", token)
            .POST(BodyPublishers.ofString(form));
    return send(request, BodyHandlers.ofString()).join();
  }

  HttpResponse<String> logIn(SiteNode node, String name) {
    return post(node, "/login", get(node, "/token"), credentials(name));
  }

  static String credentials(String name) {
    return "username=" + name + "&password=" + Site.PASSWORD;
  }

  static String location(HttpResponse<?> response) {
    return response.headers().firstValue("Location").orElse("status " + response.statusCode());
  }
}
