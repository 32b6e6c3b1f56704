package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The checks of caches and kept hashes follow code into its lambdas. */
class LambdaCodeIT extends TwoNodes {
  static class Quote {
    final List<Integer> fares = List.of(10, 20);
    int percent = 100;
    transient int total;

    int total() {
      if (total == 0) {
        total = fares.stream().mapToInt(fare -> fare * percent).sum();
      }
      return total;
    }
  }

  @Test
  void norCanOneThatALambdaReadsForIt() {
    Root<Quote> root = share(Quote::new);
    root.on(alice, Quote::total);
    assertThatThrownBy(() -> root.locked(bob, quote -> quote.percent = 50))
        .hasStackTraceContaining("Quote#total = shared");
  }

  static final class Route {
    final List<Object> stops;
    final int hash;

    Route(Object stop) {
      stops = List.of(stop);
      hash = stops.stream().mapToInt(each -> 31 * each.hashCode()).sum();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Route route && stops.equals(route.stops);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  @Test
  void aHashThatALambdaWorksOutMustHoldOnAllNodes() {
    share(() -> new Route("York"))
        .on(bob, route -> assertThat(route).hasSameHashCodeAs(new Route("York")));
    assertThatThrownBy(() -> share(() -> new Route(String.class)))
        .hasStackTraceContaining("keeps a hash in a field");
  }

  record Line(List<Object> stops, int hash) {
    static Line to(Object stop) {
      return new Line(List.of(stop), Stream.of(stop).mapToInt(Object::hashCode).sum());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Line line && stops.equals(line.stops);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  @Test
  void soMustOneFromAMethodReference() {
    share(() -> Line.to("York"))
        .on(bob, line -> assertThat(line).hasSameHashCodeAs(Line.to("York")));
    assertThatThrownBy(() -> share(() -> Line.to(String.class)))
        .hasStackTraceContaining("keeps a hash in a field");
  }
}
