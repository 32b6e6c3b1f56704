package io.oneheap.systemtests.deploy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** The answer to a request with no certificate. Its code is 0 if none came. */
record Page(int code, String body) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  static Page at(String host, int port, String path) {
    try {
      var request = HttpRequest.newBuilder(URI.create("http://" + host + ":" + port + path));
      var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Page(response.statusCode(), response.body());
    } catch (IOException e) {
      return new Page(0, "");
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
