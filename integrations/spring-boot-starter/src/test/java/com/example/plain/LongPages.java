package com.example.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.oneheap.Heap;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Pages that outgrow the container's buffer, or flush it, while their request has changes. */
final class LongPages extends HttpServlet {
  private static final String LINE = " ".repeat(1000);

  /** What a read of a {@link Train} does between its two fields. */
  private static final ThreadLocal<Runnable> BETWEEN = new ThreadLocal<>();

  static final class Train {
    int free;
    int sold;

    synchronized void sell() {
      free--;
      sold++;
    }

    int total() {
      int first = free;
      BETWEEN.get().run();
      return first + sold;
    }

    @Override
    public String toString() {
      return Integer.toString(total());
    }
  }

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    response.setCharacterEncoding("UTF-8");
    PrintWriter out = response.getWriter();
    String how = request.getParameter("how");
    switch (request.getPathInfo()) {
      case "/sell" -> train(request).sell();
      case "/sold" -> out.print(Heap.connect().snapshot(() -> train(request).sold));
      case "/begin" -> copy(request);
      case "/block" -> flushInBlock(request, response, how);
      case "/total" -> out.print(total(request, out, how));
      case "/loop" -> {
        List<String> lines = new ArrayList<>(Collections.nCopies(100, LINE));
        copy(request)[0] = lines;
        for (String line : lines) {
          out.print(line);
        }
        out.print("end");
      }
      default -> response.sendError(HttpServletResponse.SC_NOT_FOUND);
    }
  }

  /** Tells whether the response left inside the block, and how things stood straight after it. */
  private static void flushInBlock(
      HttpServletRequest request, HttpServletResponse response, String how) throws IOException {
    Train train = train(request);
    PrintWriter out = response.getWriter();
    change(request);
    int sold = Integer.parseInt(get(request, "/long/sold"));
    train.sold++;
    train.free--;
    Supplier<Boolean> body =
        () -> {
          out.print("early ");
          out.flush();
          return containers(response).isCommitted();
        };
    Heap heap = Heap.connect();
    boolean early =
        how.equals("snapshot") ? heap.snapshot(body) : heap.atomically(List.of(train), body);
    boolean sent = containers(response).isCommitted();
    boolean saved = Integer.parseInt(get(request, "/long/sold")) > sold;
    out.print(early + ", sent " + sent + ", saved " + saved);
  }

  /** Writes much of the page in the midst of one read, and has a seat sold there too. */
  private static String total(HttpServletRequest request, PrintWriter out, String how) {
    Train train = train(request);
    request.getSession();
    if (!how.equals("readOnly")) {
      change(request);
    }
    BETWEEN.set(
        () -> {
          get(request, "/long/sell");
          Collections.nCopies(100, LINE).forEach(out::print);
        });
    return how.equals("rendering") ? train.toString() : Integer.toString(train.total());
  }

  /** Each case has its own, so that only one lock ever guards it. */
  private static Train train(HttpServletRequest request) {
    return Heap.connect().root(request.getParameter("how") + request.getLocalPort(), Train::new);
  }

  private static void change(HttpServletRequest request) {
    ((StringBuilder) copy(request)[1]).append("1A");
    request.getSession().setAttribute("seen", System.nanoTime());
  }

  private static Object[] copy(HttpServletRequest request) {
    if (request.getSession().getAttribute("copy") == null) {
      request.getSession().setAttribute("copy", new Object[] {null, new StringBuilder()});
    }
    return (Object[]) request.getSession().getAttribute("copy");
  }

  private static String get(HttpServletRequest request, String path) {
    URI page =
        URI.create(request.getRequestURL().toString())
            .resolve(path + "?" + request.getQueryString());
    try (InputStream answer = page.toURL().openStream()) {
      return new String(answer.readAllBytes(), US_ASCII);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ServletResponse containers(ServletResponse response) {
    return response instanceof ServletResponseWrapper wrapper
        ? containers(wrapper.getResponse())
        : response;
  }
}
