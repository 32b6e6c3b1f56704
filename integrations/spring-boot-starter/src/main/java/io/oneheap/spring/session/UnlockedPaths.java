package io.oneheap.spring.session;

import io.oneheap.Heap;
import io.oneheap.HeapSetupException;
import io.oneheap.UnlockedWriteException;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.springframework.util.AntPathMatcher;

/** The paths whose requests run in a snapshot, and so wait for no lock. Thread-safe. */
record UnlockedPaths(List<String> patterns) {
  private static final AntPathMatcher MATCHER = new AntPathMatcher();

  UnlockedPaths {
    for (String pattern : patterns) {
      if (!pattern.startsWith("/")) {
        throw new HeapSetupException(
            "\"%s\" in unlocked-paths can match no request. Begin it with a slash."
                .formatted(pattern));
      }
    }
  }

  /** It goes by the path that the container has decoded and mapped. */
  boolean include(HttpServletRequest request) {
    if (patterns.isEmpty()) {
      return false;
    }
    String path = request.getServletPath() + Objects.toString(request.getPathInfo(), "");
    return patterns.stream().anyMatch(pattern -> MATCHER.match(pattern, path));
  }

  static UnlockedWriteException refusal(String change) {
    return new UnlockedWriteException(
        ("This request cannot %s: its path is in oneheap.session.unlocked-paths, so it only reads."
                + " Take the path off that list, or make the change in another request.")
            .formatted(change));
  }

  /** Runs a dispatch. A filter chain cannot run twice, so only the client can start again. */
  static void serve(Exchange exchange, OneHeapSessionFilter.Rest rest)
      throws IOException, ServletException {
    List<Optional<Exception>> outcomes = new ArrayList<>(1);
    Supplier<Boolean> once =
        () -> {
          if (!outcomes.isEmpty()) {
            SessionBusyException lost =
                new SessionBusyException(
                    "The servers have lost the snapshot that this request was reading.");
            outcomes.get(0).ifPresent(lost::initCause);
            throw lost;
          }
          return outcomes.add(failureOf(exchange, rest));
        };
    exchange.noteArrivalOfId();
    Heap.connect().snapshot(once);
    Exception failure = outcomes.get(0).orElse(null);
    if (failure instanceof IOException e) {
      throw e;
    } else if (failure != null && Causes.first(failure, UnlockedWriteException.class) != null) {
      throw (UnlockedWriteException) refusal("change shared data").initCause(failure);
    } else if (failure instanceof ServletException e) {
      throw e;
    } else if (failure instanceof RuntimeException e) {
      throw e;
    }
  }

  private static Optional<Exception> failureOf(Exchange exchange, OneHeapSessionFilter.Rest rest) {
    try {
      exchange.session(); // Before another thread can, which would be in no snapshot.
      rest.run();
      exchange.requireUnchangedIfUnlocked();
      return Optional.empty();
    } catch (IOException | ServletException | RuntimeException e) {
      return Optional.of(e);
    }
  }
}
