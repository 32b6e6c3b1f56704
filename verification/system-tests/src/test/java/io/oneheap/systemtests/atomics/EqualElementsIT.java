package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An atomic holds an immutable set or map of objects that are equal by an id. */
class EqualElementsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  record Account(String id, int balance) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Account account && id.equals(account.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  @Test
  void aStaleCompareAndSetFails() {
    cluster
        .node()
        .run(
            heap -> {
              AtomicReference<Object> accounts = heap.root("accounts", AtomicReference::new);
              for (Function<Account, Object> holding :
                  List.<Function<Account, Object>>of(Set::of, account -> Map.of(account, "x"))) {
                accounts.set(holding.apply(new Account("a", 0)));
                Object stale = accounts.get();
                assertThat(accounts.compareAndSet(stale, holding.apply(new Account("a", 10))))
                    .isTrue();
                assertThat(accounts.compareAndSet(stale, holding.apply(new Account("a", 1))))
                    .isFalse();
              }
            });
  }
}
