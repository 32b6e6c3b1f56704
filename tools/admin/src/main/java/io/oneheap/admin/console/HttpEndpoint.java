package io.oneheap.admin.console;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.oneheap.admin.client.Probe;
import io.oneheap.admin.client.StripeServers;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** A server's read-only HTTP port: its metrics, its probes and the console. */
public final class HttpEndpoint implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HttpEndpoint.class.getName());

  /** Hosts that no other site's page can come from. */
  private static final Pattern LOCAL_HOST =
      Pattern.compile("(?i)localhost|[0-9.]+|\\[[0-9a-f:.]+]");

  /** The console loads nothing from elsewhere, and runs no script but its own. */
  private static final String POLICY = "default-src 'self'; img-src data:; frame-ancestors 'none'";

  @SuppressWarnings("ArrayRecordComponent") // It is only written out.
  private record Reply(int code, String type, byte[] body) {
    static Reply text(int code, String line) {
      return new Reply(code, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }
  }

  private interface Page {
    Reply get() throws IOException;
  }

  private final Map<String, Page> pages;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Security security;
  private final HttpServer http;
  private final String ownName;

  /**
   * Starts to serve.
   *
   * @param callers how many connections it keeps at most
   * @throws IOException if the address cannot be used; the message says why
   */
  public HttpEndpoint(Address listen, int callers, StripeServers stripe) throws IOException {
    this(listen, callers, stripe.security(), serverPages(stripe));
  }

  /** Starts to serve only the metrics of a backup that follows the heap. */
  public HttpEndpoint(
      Address listen, int callers, Security security, Supplier<FollowerVitals> vitals)
      throws IOException {
    this(
        listen,
        callers,
        security,
        Map.<String, Page>of(
            "/metrics", () -> new Reply(HTTP_OK, Metrics.CONTENT_TYPE, Metrics.of(vitals.get()))));
  }

  private HttpEndpoint(Address listen, int callers, Security security, Map<String, Page> pages)
      throws IOException {
    this.pages = pages;
    this.security = security;
    http = bind(listen, callers, security);
    ownName = listen.host();
    http.createContext("/", this::handle);
    http.setExecutor(request -> threads.execute(() -> contain(request)));
    http.start();
  }

  /** Starts to serve only the probes, to anyone and in plain text. So they give no reasons. */
  public static HttpEndpoint ofProbes(Address listen, int callers, StripeServers stripe)
      throws IOException {
    Map<String, Page> pages = new LinkedHashMap<>();
    for (Probe probe : Probe.values()) {
      SharedCheck check = new SharedCheck(() -> probe.check(stripe).ok());
      pages.put(
          "/" + probe,
          () -> check.passes() ? Reply.text(HTTP_OK, "Yes.") : Reply.text(HTTP_UNAVAILABLE, "No."));
    }
    return new HttpEndpoint(listen, callers, Security.PLAIN_ANYWHERE, pages);
  }

  private static Map<String, Page> serverPages(StripeServers stripe) {
    Map<String, Page> pages = new LinkedHashMap<>();

    pages.put("/", file("console.html", "text/html"));
    pages.put("/console.css", file("console.css", "text/css"));
    pages.put("/console.js", file("console.js", "text/javascript"));
    pages.put("/console.json", () -> new Reply(HTTP_OK, "application/json", Console.state(stripe)));
    pages.put("/metrics", () -> new Reply(HTTP_OK, Metrics.CONTENT_TYPE, Metrics.of(stripe.own())));
    for (Probe probe : Probe.values()) {
      pages.put("/" + probe, () -> reply(probe.check(stripe)));
    }
    return pages;
  }

  private static HttpServer bind(Address listen, int callers, Security security)
      throws IOException {
    // Each request has a thread, so these bound the threads, and free those of silent callers.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", Integer.toString(callers));
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    // By default each caller may send 380 KiB of headers, which take four times that in memory.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "16384");
    InetSocketAddress address = new InetSocketAddress(listen.host(), listen.port());
    security.requireAllowed(listen);
    try {
      if (!security.isTls()) {
        return HttpServer.create(address, 0);
      }
      HttpsServer https = HttpsServer.create(address, 0);
      https.setHttpsConfigurator(
          new HttpsConfigurator(security.context()) {
            @Override
            public void configure(HttpsParameters parameters) {
              parameters.setSSLParameters(security.parameters());
            }
          });
      return https;
    } catch (IOException e) {
      throw new IOException("Cannot serve HTTP on " + listen + ": " + e.getMessage(), e);
    }
  }

  /** A stranger's certificate can overflow the JDK's parser. Only that request has suffered. */
  private static void contain(Runnable request) {
    try {
      request.run();
    } catch (RuntimeException | Error e) {
      LOG.log(Level.WARNING, "An HTTP request failed: " + e.getClass().getName());
    }
  }

  private static Page file(String name, String type) {
    return () -> new Reply(HTTP_OK, type, Console.file(name));
  }

  private static Reply reply(Probe.Verdict verdict) {
    return Reply.text(verdict.ok() ? HTTP_OK : HTTP_UNAVAILABLE, verdict.reason());
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = answer(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Security-Policy", POLICY);
      headers.set("Content-Type", reply.type());
      headers.set("X-Content-Type-Options", "nosniff");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(reply.code(), -1);
      } else {
        exchange.sendResponseHeaders(reply.code(), reply.body().length);
        exchange.getResponseBody().write(reply.body());
      }
    }
  }

  private Reply answer(HttpExchange exchange) throws IOException {
    if (!mayRead(exchange)) {
      return Reply.text(
          HTTP_FORBIDDEN, "This port needs the monitor's or the operator's certificate.");
    } else if (isForAnotherSite(exchange)) {
      return Reply.text(
          HTTP_FORBIDDEN, "In plain text, ask for localhost, or for " + ownName + ", as the host.");
    }
    return answer(exchange.getRequestMethod(), exchange.getRequestURI().getPath());
  }

  /** A page whose name has been pointed at loopback could read this port through a browser. */
  private boolean isForAnotherSite(HttpExchange exchange) {
    String asked = exchange.getRequestHeaders().getFirst("Host");
    if (security.isTls()
        || asked == null
        || !exchange.getLocalAddress().getAddress().isLoopbackAddress()) {
      return false;
    }
    String host = asked.replaceFirst(":[0-9]*$", "");
    return !host.equalsIgnoreCase(ownName) && !LOCAL_HOST.matcher(host).matches();
  }

  /** A monitor may read every page, so none may show a stored value or a root's name. */
  private boolean mayRead(HttpExchange exchange) throws IOException {
    if (!(exchange instanceof HttpsExchange secured)) {
      return true;
    }
    Party caller = security.peer(secured.getSSLSession());
    return caller == Party.MONITOR || Greeting.OPERATOR.isOpenTo(caller);
  }

  private Reply answer(String method, String path) {
    Page page = pages.get(path);
    if (page == null) {
      return Reply.text(HTTP_NOT_FOUND, "No such page. There are " + pages.keySet() + ".");
    } else if (!method.equals("GET") && !method.equals("HEAD")) {
      return Reply.text(HTTP_BAD_METHOD, "This port is read-only.");
    }
    try {
      return page.get();
    } catch (IOException e) {
      return reply(Probe.silent(e));
    }
  }

  @Override
  public void close() {
    http.stop(0);
    threads.shutdownNow();
  }
}
