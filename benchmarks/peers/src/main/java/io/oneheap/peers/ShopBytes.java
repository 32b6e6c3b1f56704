package io.oneheap.peers;

import static java.util.Objects.requireNonNull;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.util.DefaultInstantiatorStrategy;
import com.larkspur.Seat;
import com.larkspur.bench.shop.Basket;
import com.larkspur.bench.shop.Hold;
import com.larkspur.bench.shop.Profile;
import com.larkspur.bench.shop.Search;
import com.larkspur.bench.shop.Ticket;
import com.larkspur.bench.shop.Train;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objenesis.strategy.StdInstantiatorStrategy;

/** Serializes the shop's objects with Kryo, which knows every class by a number. For one thread. */
final class ShopBytes {
  private static final int HEAD_BYTES = SeatBytes.FREE_COUNT_AT + Integer.BYTES;

  /** A basket is written without its profile, which never changes and is stored apart. */
  private final Kryo baskets = kryo();

  private final Kryo others = kryo();
  private final Output output = new Output(1 << 14, -1);
  private @Nullable Profile profile;

  ShopBytes() {
    baskets.register(
        Profile.class,
        new Serializer<Profile>() {
          @Override
          public void write(Kryo kryo, Output out, Profile left) {}

          @Override
          public Profile read(Kryo kryo, Input in, Class<? extends Profile> type) {
            return requireNonNull(profile);
          }
        });
  }

  private static Kryo kryo() {
    Kryo kryo = new Kryo();
    kryo.setInstantiatorStrategy(new DefaultInstantiatorStrategy(new StdInstantiatorStrategy()));
    List.of(
            Basket.class,
            Basket.Step.class,
            Basket.Payment.class,
            Profile.class,
            Profile.Passenger.class,
            Profile.Journey.class,
            Search.class,
            Search.Offer.class,
            Ticket.class,
            Seat.class,
            Train.class,
            Hold.class,
            ArrayList.class,
            HashMap.class,
            Optional.class,
            BigDecimal.class,
            Duration.class,
            Instant.class,
            LocalDate.class,
            LocalDateTime.class,
            ZonedDateTime.class)
        .forEach(kryo::register);
    return kryo;
  }

  byte[] write(Basket basket) {
    return write(baskets, basket, basket.revision(), 0);
  }

  byte[] write(Train train) {
    return write(others, train, train.revision(), train.freeCount());
  }

  byte[] write(Profile whole) {
    return write(others, whole, 0, 0);
  }

  private byte[] write(Kryo kryo, Object value, long revision, int freeCount) {
    output.reset();
    output.writeBytes(ByteBuffer.allocate(HEAD_BYTES).putLong(revision).putInt(freeCount).array());
    kryo.writeObject(output, value);
    return output.toBytes();
  }

  Basket readBasket(byte[] bytes, Profile its) {
    profile = its;
    return baskets.readObject(afterHead(bytes), Basket.class);
  }

  <T> T read(byte[] bytes, Class<T> type) {
    return others.readObject(afterHead(bytes), type);
  }

  private static Input afterHead(byte[] bytes) {
    return new Input(bytes, HEAD_BYTES, bytes.length - HEAD_BYTES);
  }
}
