package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.gson.Gson;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

class ReflectionIT extends TwoNodes {
  record Leg(String from, int[] seats) implements Serializable {}

  static class Ticket implements Cloneable, Serializable {
    int price = 1;
    char coach = 'A';
    final long[] times = {1, 2};
    Leg[] legs = {new Leg("York", new int[] {3})};
    private final String[][] notes = {{"quiet"}};
    Ticket next;

    public String[][] getNotes() {
      return notes;
    }

    Ticket changed() {
      price = 2;
      times[1] = 5;
      legs[0].seats()[0] = 4;
      notes[0][0] = "loud";
      next = new Ticket();
      return this;
    }

    @Override
    public Ticket clone() throws CloneNotSupportedException {
      return (Ticket) super.clone();
    }
  }

  /** Runs a check on the writer before it publishes, and then on a node with only a shell. */
  private static void afterAChange(Use<Ticket> check) {
    Root<Ticket> root = share(Ticket::new);
    root.locked(alice, ticket -> check.accept(ticket.changed()));
    root.locked(bob, check);
  }

  private static String json(Object value) {
    return new Gson().toJson(value);
  }

  @Test
  void gsonSeesSharedState() {
    afterAChange(ticket -> assertThat(json(ticket)).isEqualTo(json(new Ticket().changed())));
  }

  @Test
  void jacksonSeesSharedStateThroughFieldsAndGetters() {
    afterAChange(
        ticket -> {
          ObjectMapper mapper =
              new ObjectMapper().setVisibility(PropertyAccessor.FIELD, Visibility.NON_PRIVATE);
          assertThat(mapper.writeValueAsString(ticket))
              .contains("loud")
              .isEqualTo(mapper.writeValueAsString(new Ticket().changed()));
        });
  }

  @Test
  void aCloneIsAnUnsharedShallowCopy() {
    afterAChange(
        ticket -> {
          Ticket copy = ticket.clone();
          assertThat(json(copy)).isEqualTo(json(ticket));
          assertThat(copy.next).isSameAs(ticket.next);
          copy.price = 9;
          assertThat(ticket.price).isEqualTo(2);
        });
  }

  private static byte[] serialize(Object value) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(value);
    }
    return bytes.toByteArray();
  }

  @Test
  void serializationWritesWhatAnUnwovenJvmReads() throws Exception {
    Root<Ticket> root = share(Ticket::new);
    root.locked(alice, ticket -> ticket.changed().next.next = ticket);
    String name = root.name();
    byte[] bytes =
        bob.call(
            heap -> {
              Ticket ticket = heap.root(name, Ticket::new);
              synchronized (ticket) {
                return serialize(ticket);
              }
            });
    Ticket read = (Ticket) new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject();
    assertThat(read.next.next).isSameAs(read);
    read.next.next = null;
    assertThat(json(read)).isEqualTo(json(new Ticket().changed()));
  }

  @Test
  void reflectiveWritesAreOrdinaryWrites() {
    Root<Ticket> root = share(Ticket::new);
    root.on(
        bob,
        ticket -> {
          Field price = Ticket.class.getDeclaredField("price");
          assertThatThrownBy(() -> price.set(ticket, 5)).isInstanceOf(UnlockedWriteException.class);
          synchronized (ticket) {
            price.setShort(ticket, (short) 7);
            Ticket.class.getDeclaredField("next").set(ticket, new Ticket());
            assertThatThrownBy(() -> price.set(ticket, "7"))
                .isInstanceOf(IllegalArgumentException.class);
            Array.setLong(ticket.times, 0, 41);
          }
          assertThatThrownBy(() -> Array.setLong(ticket.times, 0, 1))
              .isInstanceOf(UnlockedWriteException.class);
        });
    root.locked(
        alice,
        ticket -> {
          assertThat(Ticket.class.getDeclaredField("price").getDouble(ticket)).isEqualTo(7.0);
          assertThat(Ticket.class.getDeclaredField("coach").getInt(ticket)).isEqualTo('A');
          assertThat(ticket.next.price).isEqualTo(1);
          assertThat(ticket.times[0]).isEqualTo(41);
        });
  }

  private static Object invoke(MethodHandle handle, Object... arguments) {
    try {
      return handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void methodHandlesForFieldsReachTheSlots() {
    Root<Ticket> root = share(Ticket::new);
    root.locked(
        bob,
        ticket -> {
          invoke(MethodHandles.lookup().findSetter(Ticket.class, "price", int.class), ticket, 8);
          ticket.times[0] = 6;
        });
    root.locked(
        alice,
        ticket -> {
          MethodHandles.Lookup lookup = MethodHandles.lookup();
          assertThat(invoke(lookup.findGetter(Ticket.class, "price", int.class), ticket))
              .isEqualTo(8);
          Field times = Ticket.class.getDeclaredField("times");
          assertThat(invoke(lookup.unreflectGetter(times), ticket)).isEqualTo(new long[] {6, 2});
        });
  }

  static class Swapped {
    int state;
  }

  @Test
  void aFieldIsSharedOrHasAVarHandleWhicheverComesFirst() {
    share(Box::new)
        .on(
            bob,
            box -> {
              MethodHandles.Lookup lookup = MethodHandles.lookup();
              assertThatThrownBy(() -> lookup.findVarHandle(Box.class, "count", int.class))
                  .isInstanceOf(UnshareableException.class);
              VarHandle state = lookup.findVarHandle(Swapped.class, "state", int.class);
              Swapped local = new Swapped();
              assertThat(state.compareAndSet(local, 0, 1)).isTrue();
              assertThatThrownBy(() -> box.set(local))
                  .hasMessageContainingAll("Swapped.state", "VarHandle");
            });
  }
}
