package io.oneheap.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.spy;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import com.google.gson.Gson;
import com.shop.Customer;
import com.shop.Shop;
import com.shop.Supplies;
import com.shop.Wallet;
import java.io.InputStream;
import java.lang.instrument.ClassDefinition;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.jacoco.agent.rt.RT;

/** Uses the other agents on the shop's classes, and then visits it. */
public final class AmongAgents {
  private AmongAgents() {}

  public static void main(String[] arguments) throws Exception {
    Shop shop = Shop.open();
    int visits = shop.customer().getVisits();

    Wallet finalClass = mock(Wallet.class);
    when(finalClass.describe()).thenReturn("mocked");
    assertThat(finalClass.describe()).isEqualTo("mocked");

    Customer copy = spy(shop.customer());
    assertThat(copy.getName()).isEqualTo("Ada");
    verify(copy).getName();
    synchronized (shop) {
      assertThatThrownBy(() -> copy.setVisits(99)).hasMessageContaining("a tool copied it");
    }
    assertThat(shop.customer().getVisits()).isEqualTo(visits);

    List<String> list = spy(Supplies.list());
    list.add("a");
    verify(list).add("a");
    Lock lock = spy(Supplies.lock());
    assertThat(lock.tryLock()).isTrue();
    verify(lock).tryLock();

    Tracer.instrumentation.retransformClasses(Shop.class, Customer.class, Wallet.class, Gson.class);
    try (InputStream in = Shop.class.getResourceAsStream("Shop.class")) {
      // A debugger's hot swap. JaCoCo cannot follow one, and so is told to skip this class.
      Tracer.instrumentation.redefineClasses(new ClassDefinition(Shop.class, in.readAllBytes()));
    }

    long traced = Tracer.CALLS.get();
    System.out.println(shop.visit());
    assertThat(Tracer.CALLS.get()).isGreaterThan(traced);
    assertThat(new String(RT.getAgent().getExecutionData(false), "ISO-8859-1"))
        .contains("com/shop/Wallet");
  }
}
