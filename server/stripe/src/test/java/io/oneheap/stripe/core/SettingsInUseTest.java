package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.ServerSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lease's length and the limit on objects, also when a restart changes them. */
class SettingsInUseTest {
  private TestStripe stripe = new TestStripe(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aSilentNodeExpiresAfterTheLeaseThatWasSet(int seconds) {
    restartWithLease(seconds);
    stripe.pass(4000);

    stripe.node().frozen = true;

    assertNodeExpiresAfter(seconds);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 30})
  void aShorterLeaseWaitsOutTheLongerOneOnce(long snapshotAfterBytes) {
    var replica = ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(snapshotAfterBytes);
    stripe = new TestStripe(1, 1 << 30, replica);
    restartWithLease(8);
    TestNode old = stripe.node();
    stripe.pass(2000);
    old.frozen = true;

    restartWithLease(1);
    restartWithLease(1);
    assertNodeExpiresAfter(8);

    stripe.node().frozen = true;
    restartWithLease(1);
    assertNodeExpiresAfter(1);
  }

  @Test
  void aStoreWithAsManyObjectsAsTheJavaHeapAllowsWarnsAndThenRefusesMore() {
    stripe.failOver(10, ServerSettings.LEASE_NANOS);
    TestNode node = stripe.node();
    int batches = 0;
    while (stripe.status().contents().objects() < 9) {
      node.save(edits().create(++batches));
    }
    assertThat(stripe.status().warnings()).singleElement().asString().contains("nearly full");
    node.save(edits().create(50));

    node.publish(edits().create(51));

    node.hears("refused " + (batches + 2) + " STORE_FULL");
    assertThat(stripe.status().warnings()).singleElement().asString().contains("is full", "-Xmx");
  }

  private void restartWithLease(int seconds) {
    stripe.failOver(Long.MAX_VALUE, Duration.ofSeconds(seconds).toNanos());
  }

  private void assertNodeExpiresAfter(int seconds) {
    stripe.pass(1000 * seconds - 100);
    assertThat(stripe.status().contents().nodes()).isOne();
    stripe.pass(200);
    assertThat(stripe.status().contents().nodes()).isZero();
  }
}
