package promises.run;

import static promises.run.Shell.now;
import static promises.run.Shell.record;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicLong;

/** Sends requests to one web node's process, and writes its part of the record. */
final class Browser {
  /**
   * The first line of a response with status 200, when it came, and the session's cookie by then.
   */
  record Answer(String line, long time, String cookie) {
    boolean foundSession() {
      return !line.equals("none");
    }
  }

  /** It never repeats a POST, which HttpURLConnection would. */
  private static final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  final Process process;
  private final int port;
  private final AtomicLong ids;
  private final PrintStream journal;

  Browser(int number, int port, Process process) throws IOException {
    this.port = port;
    this.process = process;
    ids = new AtomicLong(number * 1_000_000_000L);
    journal = new PrintStream(record.resolve("node" + number).toFile());
  }

  void log(Object... words) {
    journal.println(Shell.line(words));
  }

  long begin(String key) {
    long id = ids.incrementAndGet();
    log("call", id, "web", now(), key, 0);
    return id;
  }

  boolean isAnswered() throws InterruptedException {
    try {
      return send("/look", null) != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Throws unless it is answered. The cookie may be null. */
  Answer post(String path, String cookie) throws IOException, InterruptedException {
    long start = now();
    try {
      Answer answer = send(path, cookie);
      log("http", path, 200, start, answer.time);
      return answer;
    } catch (IOException e) {
      log("http", path, "failed", start, now(), e.toString().replace('\n', ' '));
      throw e;
    }
  }

  private Answer send(String path, String cookie) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .POST(HttpRequest.BodyPublishers.noBody());
    if (cookie != null) {
      request.header("Cookie", cookie);
    }
    HttpResponse<InputStream> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    try (BufferedReader body = new BufferedReader(new InputStreamReader(response.body()))) {
      String line = body.readLine();
      if (response.statusCode() != 200 || line == null) {
        throw new IOException("status " + response.statusCode());
      }
      String latest =
          response.headers().firstValue("Set-Cookie").map(all -> all.split(";")[0]).orElse(cookie);
      Answer answer = new Answer(line, now(), latest);
      drain(body);
      return answer;
    }
  }

  /** A response that breaks off after its first line has still confirmed its change. */
  private void drain(BufferedReader body) {
    try {
      body.transferTo(Writer.nullWriter());
    } catch (IOException e) {
      log("broke-off", now());
    }
  }
}
