package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Connection;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class RoundTripTest {
  @Test
  void everyMessageToAStripe() {
    assertRoundTrip(
        ToStripe.class,
        ProtocolSamples::messages,
        ProtocolSamples.toStripeFrame(),
        ToStripeCodec::read);
  }

  @Test
  void everyMessageToANode() {
    assertRoundTrip(
        ToNode.class, ProtocolSamples::messages, ProtocolSamples.toNodeFrame(), ToNodeCodec::read);
  }

  @Test
  void everyStep() {
    assertRoundTrip(
        Changes.Visitor.class, ProtocolSamples::steps, ProtocolSamples.changes(), Changes::read);
  }

  private static <T> void assertRoundTrip(
      Class<T> receiver, Consumer<T> samples, byte[] encoded, BiConsumer<Input, T> reader) {
    List<List<Object>> sent = new ArrayList<>();
    List<List<Object>> heard = new ArrayList<>();
    samples.accept(ProtocolSamples.recorder(receiver, sent));
    for (Input in = new Input(encoded); in.hasRemaining(); ) {
      reader.accept(in, ProtocolSamples.recorder(receiver, heard));
    }
    assertThat(heard).isEqualTo(sent);
    assertThat(sent.stream().map(call -> (String) call.get(0)))
        .as("the samples cover every method")
        .containsAll(Arrays.stream(receiver.getMethods()).map(Method::getName).toList());
  }

  @ParameterizedTest
  @MethodSource("io.oneheap.protocol.ProtocolSamples#values")
  void everyValue(Object value) {
    Input read = new Input(ProtocolSamples.encode(value));
    Input skipped = read.duplicate();
    assertThat(Values.read(read)).isEqualTo(value);
    Values.skip(skipped);
    assertThat(List.of(read.remaining(), skipped.remaining())).containsOnly(0);
  }

  @Test
  void numbersAroundEveryPowerOfTwo() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long number : new long[] {(1L << bit) - 1, 1L << bit, -(1L << bit), ~(1L << bit)}) {
        Output out = new Output(0).writeVar(number).writeSigned(number).writeFixed(number);
        Values.write(out, number);
        Input in = out.toInput();
        assertThat(List.of(in.readVar(), in.readSigned(), in.readFixed(), Values.readBits(in)))
            .containsOnly(number);
      }
    }
  }

  @Test
  void valuesNestToTheLimitAndNoFurther() {
    Object deepest = null;
    for (int depth = 0; depth < Limits.VALUE_DEPTH; depth++) {
      deepest = new Composite(1, deepest);
    }
    assertThat(Values.read(new Input(ProtocolSamples.encode(deepest)))).isEqualTo(deepest);
    Input tooDeep =
        new Output()
            .writeBytes(ProtocolSamples.encode(new Composite(1, 0)), 0, 3)
            .writeBytes(new Input(ProtocolSamples.encode(deepest)))
            .toInput();
    assertThatThrownBy(() -> Values.read(tooDeep.duplicate())).hasMessageContaining("nest");
    assertThatThrownBy(() -> Values.skip(tooDeep.duplicate())).hasMessageContaining("nest");
  }

  @Test
  void bodyReportsItsReferences() {
    List<Long> references = new ArrayList<>();
    Body.skip(new Input(ProtocolSamples.body()), references::add);
    assertThat(references).containsExactly(Long.MAX_VALUE, Ids.of(300, 5));
  }

  @ParameterizedTest
  @EnumSource
  void everyGreeting(Greeting greeting) {
    assertThat(Greeting.read(greeting.frame()))
        .isEqualTo(new Greeting.Caller(greeting, ThisRelease.RELEASE));
    assertThat(greeting.frame(new Release("9.0.0", 1, 9))).startsWith(greeting.prefix());
  }

  @Test
  void greetingWithNoLevelInCommonNamesBothReleases() {
    assertThatThrownBy(() -> Greeting.read(Greeting.NODE.frame(new Release("9.0.0", 8, 9))))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("9.0.0 (levels 8 to 9) and this server " + ThisRelease.RELEASE);
  }

  @Test
  void greetingWhoseVersionIsNoPlainTextIsRefused() {
    assertThatThrownBy(() -> Greeting.read(Greeting.NODE.frame(new Release("1\nforged", 1, 1))))
        .isInstanceOf(MalformedException.class)
        .hasMessageNotContaining("forged");
  }

  @Test
  void greetingOfAnotherVersionNamesBoth() {
    byte[] frame = Greeting.NODE.frame();
    frame[Long.BYTES] = 99;
    assertThatThrownBy(() -> Greeting.read(frame))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("version 99 and this server " + Greeting.WIRE_VERSION);
  }

  @Test
  void longStreamIsCutBetweenMessages() {
    ProtocolSamples.Wire wire = new ProtocolSamples.Wire();
    ToNodeCodec codec = new ToNodeCodec(wire);
    for (int i = 0; i < 100; i++) {
      codec.copy(1, i, 2, 3, new Input(new byte[10_000]));
    }
    codec.flush();
    List<List<Object>> heard = new ArrayList<>();
    long bytes = 0;
    for (byte[] frame : wire.frames) {
      assertThat(frame.length).isLessThan(Limits.FRAME_TARGET_BYTES + 10_100);
      bytes += Connection.FRAME_HEADER_BYTES + frame.length;
      for (Input in = new Input(frame); in.hasRemaining(); ) {
        ToNodeCodec.read(in, ProtocolSamples.recorder(ToNode.class, heard));
      }
    }
    assertThat(heard).hasSize(100);
    assertThat(codec.bytesSent()).isEqualTo(bytes);
  }
}
