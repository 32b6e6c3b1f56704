package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the bytes, a decoder throws only MalformedException and allocates in proportion. */
class DecoderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 20_000);
  private static final long[] EDGES = {
    0, -1, 127, 4097, 1 << 24, Limits.OBJECT_SLOTS, Integer.MAX_VALUE, 1L << 31, Long.MIN_VALUE
  };

  record Decoder(String name, byte[] sound, Consumer<Input> read) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Decoder> decoders() {
    byte[] value = ProtocolSamples.encode(new Composite(1, ProtocolSamples.values().toArray()));
    return List.of(
        new Decoder(
            "ToStripe",
            ProtocolSamples.toStripeFrame(),
            in -> ToStripeCodec.read(in, any(ToStripe.class))),
        new Decoder(
            "ToNode", ProtocolSamples.toNodeFrame(), in -> ToNodeCodec.read(in, any(ToNode.class))),
        new Decoder(
            "Changes",
            ProtocolSamples.changes(),
            in -> Changes.read(in, any(Changes.Visitor.class))),
        new Decoder("Body", ProtocolSamples.body(), in -> Body.skip(in, id -> {})),
        new Decoder("Values", value, DecoderFuzzTest::readWhatIsSkipped),
        new Decoder(
            "Greeting",
            Greeting.NODE.frame(),
            in -> {
              in.skip(in.remaining());
              Greeting.read(in.array());
            }));
  }

  private static <T> T any(Class<T> receiver) {
    return ProtocolSamples.recorder(receiver, new ArrayList<>());
  }

  /** A server only skips values, so a node must be able to read whatever can be skipped. */
  private static void readWhatIsSkipped(Input in) {
    Input copy = in.duplicate();
    boolean skipped = accepts(() -> Values.skip(copy));
    assertThat(accepts(() -> Values.read(in))).isEqualTo(skipped);
    if (!skipped) {
      throw new MalformedException("both agree");
    }
    assertThat(in.position()).isEqualTo(copy.position());
  }

  @ParameterizedTest
  @MethodSource("decoders")
  void damagedInput(Decoder decoder) {
    assertThat(decodes(decoder, decoder.sound)).isTrue();
    Random random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = decoder.sound;
      for (int wounds = 1 + random.nextInt(3); wounds > 0 && bytes.length > 0; wounds--) {
        bytes = damage(bytes, random);
      }
      long before = allocatedBytes();
      accepted += decodes(decoder, bytes) ? 1 : 0;
      assertThat(allocatedBytes() - before).as("round %d", round).isLessThan(4 << 20);
    }
    assertThat(accepted).isBetween(1, ROUNDS - 1);
  }

  @Test
  void nestedCountsCannotEachClaimTheWholeInput() {
    int padding = 1 << 20;
    int compositeTag = ProtocolSamples.encode(new Composite(1))[0];
    Output out = new Output();
    for (int depth = 0; depth <= Limits.VALUE_DEPTH; depth++) {
      out.writeByte(compositeTag).writeVar(1).writeVar(padding);
    }
    out.reserve(padding);
    assertThatThrownBy(() -> Values.read(out.toInput())).isInstanceOf(MalformedException.class);
    long before = allocatedBytes();
    accepts(() -> Values.read(out.toInput()));
    assertThat(allocatedBytes() - before).isLessThan(8L * padding);
  }

  private static byte[] damage(byte[] bytes, Random random) {
    int at = random.nextInt(bytes.length);
    Output out = new Output().writeBytes(bytes, 0, at);
    switch (random.nextInt(6)) {
      case 0 -> {
        return Arrays.copyOf(bytes, at);
      }
      case 1 -> out.writeByte(random.nextInt(16));
      case 2 -> out.writeByte(bytes[at] ^ 1 << random.nextInt(8));
      case 3 -> out.writeVar(EDGES[random.nextInt(EDGES.length)]);
      case 4 -> out.writeBytes(bytes, 0, random.nextInt(bytes.length));
      default -> {}
    }
    return out.writeBytes(bytes, at + 1, bytes.length - at - 1).toArray();
  }

  private static boolean decodes(Decoder decoder, byte[] bytes) {
    try {
      return accepts(
          () -> {
            Input in = new Input(bytes);
            do {
              decoder.read.accept(in);
            } while (in.hasRemaining());
          });
    } catch (RuntimeException e) {
      throw new AssertionError("on " + HexFormat.of().formatHex(bytes), e);
    }
  }

  private static boolean accepts(Runnable reader) {
    try {
      reader.run();
      return true;
    } catch (MalformedException e) {
      return false;
    }
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
