package io.oneheap.systemtests.objects;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import java.awt.image.DataBuffer;
import java.awt.image.Raster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import jdk.dynalink.CallSiteDescriptor;
import jdk.dynalink.DynamicLinkerFactory;
import jdk.dynalink.StandardNamespace;
import jdk.dynalink.StandardOperation;
import jdk.dynalink.support.SimpleRelinkableCallSite;
import org.junit.jupiter.api.Test;

/** The JDK's own ways to a field, an element or a monitor work on shared state, or throw. */
public class PastTheWeavingIT extends TwoNodes {
  /** Public, for the linker of scripts. */
  public static class Desk {
    public int price;
    final String[] names = new String[2];
    final int[] pixel = new int[1];
    List<Integer> list;
  }

  @SuppressWarnings("unchecked")
  private static Object call(MethodHandle handle, Object argument) {
    return MethodHandleProxies.asInterfaceInstance(Function.class, handle).apply(argument);
  }

  @Test
  void aScriptsLinkerReadsSharedFields() {
    share(Desk::new)
        .locked(
            bob,
            desk -> {
              desk.price = 40;
              CallSiteDescriptor get =
                  new CallSiteDescriptor(
                      MethodHandles.publicLookup(),
                      StandardOperation.GET
                          .withNamespace(StandardNamespace.PROPERTY)
                          .named("price"),
                      methodType(Object.class, Object.class));
              MethodHandle getter =
                  new DynamicLinkerFactory()
                      .createLinker()
                      .link(new SimpleRelinkableCallSite(get))
                      .dynamicInvoker();
              assertThat(call(getter, desk)).isEqualTo(40);
            });
  }

  @Test
  void theJdkIsNotLetFillASharedArrayUnseen() {
    share(Desk::new)
        .locked(
            bob,
            desk -> {
              assertThatThrownBy(() -> List.of("a", "b").toArray(size -> desk.names))
                  .isInstanceOf(UnshareableException.class);
              assertThatThrownBy(() -> List.of("a", "b").stream().toArray(size -> desk.names))
                  .isInstanceOf(UnshareableException.class);
              Raster image = Raster.createBandedRaster(DataBuffer.TYPE_INT, 1, 1, 1, null);
              assertThatThrownBy(() -> image.getDataElements(0, 0, desk.pixel))
                  .isInstanceOf(UnshareableException.class);
              assertThat(List.of("a").toArray(String[]::new)).containsExactly("a");
            });
  }

  @Test
  void aMonitorWorksByAHandleAndIsRefusedByReflection() {
    share(Desk::new)
        .locked(
            bob,
            desk -> {
              MethodHandles.Lookup lookup = MethodHandles.lookup();
              call(lookup.findVirtual(Object.class, "notifyAll", methodType(void.class)), desk);
              call(lookup.bind(desk, "wait", methodType(void.class, long.class)), 1L);
              MethodHandle holds =
                  lookup.unreflect(Thread.class.getMethod("holdsLock", Object.class));
              assertThat(call(holds, desk)).isEqualTo(true);
              assertThatThrownBy(() -> Object.class.getMethod("notify").invoke(desk))
                  .hasMessageContaining("Object.notify by reflection");
            });
  }

  @Test
  void aSortIsToldIfAnotherThreadSharesItsArrayMeanwhile() {
    share(Desk::new)
        .on(
            bob,
            desk -> {
              List<Integer> list = Arrays.asList(3, 1);
              Runnable store =
                  () -> {
                    synchronized (desk) {
                      desk.list = list;
                    }
                  };
              assertThatThrownBy(
                      () ->
                          list.sort(
                              (a, b) -> {
                                CompletableFuture.runAsync(store).join();
                                return a - b;
                              }))
                  .isInstanceOf(UnshareableException.class);
            });
  }

  @Test
  void aListOfAnArrayThatWasSharedAndReadCanBeSorted() {
    share(Desk::new)
        .on(
            bob,
            desk -> {
              List<Integer> list = Arrays.asList(3, 1);
              synchronized (desk) {
                desk.list = list;
              }
              assertThat(list.toString()).isEqualTo("[3, 1]");
              synchronized (desk) {
                list.sort(null);
                list.replaceAll(each -> each * 2);
              }
              assertThat(list).containsExactly(2, 6);
            });
  }

  /** Shares the array that it is in as soon as it has been read. */
  static class Seat implements Serializable {
    private static final long serialVersionUID = 1;
    static Map<String, Object[]> rows;

    Object[] row;

    private Object readResolve() {
      rows.put("row", row);
      return this;
    }
  }

  @Test
  void anArrayThatIsSharedAsItIsDeserializedKeepsItsElements() {
    Root<Map<String, Object[]>> root = share(() -> new ConcurrentHashMap<>());
    root.on(
        alice,
        rows -> {
          Seat.rows = rows;
          Seat seat = new Seat();
          seat.row = new Object[] {seat, "last"};
          copyBySerialization(seat.row);
        });
    root.on(bob, rows -> assertThat(rows.get("row")[1]).isEqualTo("last"));
  }

  private static void copyBySerialization(Object original) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(original);
    }
    new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
  }

  /** Keeps one instance for each id. */
  static class Card implements Serializable {
    private static final long serialVersionUID = 1;
    static Map<String, Card> registry;

    final Customer owner;

    Card(Customer owner) {
      this.owner = owner;
    }

    private Object readResolve() {
      return registry.computeIfAbsent("card", absent -> this);
    }
  }

  static class Customer implements Serializable {
    private static final long serialVersionUID = 1;

    final Card card = new Card(this);
    String name = "Ann";
    long balance = 100;
  }

  @Test
  void anObjectThatIsSharedAsItIsDeserializedKeepsItsFields() {
    Root<Map<String, Card>> root = share(() -> new ConcurrentHashMap<>());
    root.on(
        alice,
        registry -> {
          Card.registry = registry;
          copyBySerialization(new Customer());
        });
    root.on(
        bob,
        registry -> {
          Customer owner = registry.get("card").owner;
          assertThat(owner.name + owner.balance).isEqualTo("Ann100");
          assertThat(owner.card).isSameAs(registry.get("card"));
        });
  }
}
