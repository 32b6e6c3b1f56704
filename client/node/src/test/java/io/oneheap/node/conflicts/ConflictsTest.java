package io.oneheap.node.conflicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictsTest {
  @Test
  void anObjectWithManyWrittenFieldsHidesNoOtherFromARefusal() {
    List<String> cart = List.of("Cart.items", "Cart.total", "Cart.tax", "Cart.touched");
    assertThat(Conflicts.anyOf(List.of(cart, List.of("Show.sold"))))
        .isEqualTo(
            "Cart.items or Show.sold or Cart.total or Cart.tax or another slot that it wrote");
    assertThat(Conflicts.anyOf(List.of(cart))).endsWith("Cart.touched");
  }
}
