package io.oneheap.node.conflicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConflictsTest {
  @Test
  void anObjectWithManyWrittenFieldsHidesNoOtherFromARefusal() {
    List<String> cart = List.of("Cart.items", "Cart.total", "Cart.tax", "Cart.touched");
    assertThat(Conflicts.anyOf(List.of(cart, List.of("Show.sold"))))
        .isEqualTo(
            "Cart.items or Show.sold or Cart.total or Cart.tax or another slot that it wrote");
    assertThat(Conflicts.anyOf(List.of(cart))).endsWith("Cart.touched");
  }

  @Test
  @ExpectedToFail(
      value = "refusal-omits-fifth-object: the stripe does not say which slot it was",
      withExceptions = AssertionError.class)
  void norDoManyObjects() {
    List<List<String>> suspects =
        Stream.of("Cart.total", "Seat.owner", "Leg.fare", "User.points", "Show.sold")
            .map(List::of)
            .toList();
    assertThat(Conflicts.anyOf(suspects)).contains("Show.sold");
  }
}
