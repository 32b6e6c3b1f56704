package io.oneheap.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockBuilder;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.RecordReader;
import io.oneheap.replication.link.Message;
import io.oneheap.replication.link.Message.AskHeld;
import io.oneheap.replication.link.Message.Follow;
import io.oneheap.replication.link.Message.Held;
import io.oneheap.replication.link.Message.Hello;
import io.oneheap.replication.link.Message.Offer;
import io.oneheap.replication.link.Message.Progress;
import io.oneheap.replication.link.Message.Start;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.link.Message.Vote;
import io.oneheap.replication.link.Message.VoteRequest;
import io.oneheap.replication.link.MessageCodec;
import io.oneheap.replication.link.SelfReport;
import io.oneheap.replication.storage.DiskTrust;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Server 2 of three, against scripted peers. */
class PeerTest {
  private static final Point START = new Point(3, 41);
  private static final List<Message> SAMPLES =
      List.of(
          new Hello(3, 0, 2, ReplicaFixture.HEAP, 7),
          new Message.Whereabouts(1, ReplicaFixture.HEAP, new Address("s1", 2)),
          new Message.Replaced(List.of(8L, 9L)),
          state(3, true),
          new VoteRequest(3, START),
          new Vote(5, true, DiskTrust.WHOLE),
          new Offer(3, ReplicaFixture.HEAP, 41, true),
          new Follow(5, List.of(Point.ORIGIN, START)),
          new Start(3, Point.ORIGIN, 0),
          new Start(3, START, 100),
          new Progress(5, 41, true),
          new AskHeld(5),
          new Held(5, 43),
          new Message.Busy());

  private final SplittableRandom random = new SplittableRandom(1);
  private ReplicaFixture rig;
  private long processes = 100;

  @BeforeEach
  void start(@TempDir Path path) throws IOException {
    ReplicaFixture.createHeap(path);
    rig = new ReplicaFixture(path, 3, ReplicaFixture.SMALL).settle();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @Test
  void aLateGreetingFromAnEarlierProcessDoesNotBringItsMessagesBack() {
    Peer earlier = connect(0);
    Peer later = connect(0);
    Peer lateGreeting = new Peer().say(hello(0, 2));

    earlier.say(new VoteRequest(3, START));
    lateGreeting.say(new VoteRequest(3, START));
    rig.settle();

    assertThat(rig.replica.view()).isZero();
    assertThat(List.of(earlier, later, lateGreeting)).allMatch(peer -> peer.closed);
    Peer current = connect(0).say(new VoteRequest(3, START));
    rig.settle();
    assertThat(current.heard).contains(new Vote(3, false, DiskTrust.WHOLE));
  }

  @Test
  void aVoteWaitsUntilItsPromiseIsForced() {
    Peer candidate = connect(0).say(new VoteRequest(3, START));

    rig.replica.flush();
    rig.replica.flush();

    assertThat(candidate.heard).noneMatch(Vote.class::isInstance);
    rig.settle();
    assertThat(candidate.heard).anyMatch(Vote.class::isInstance);
  }

  @Test
  void aPeerThatOnlySaysItIsBusyStaysConnected() {
    Peer busy = connect(0);
    Peer silent = connect(1);
    for (int round = 0; round < 100; round++) {
      busy.say(Replica.busyFrame());
      rig.settle();
    }

    assertThat(silent.closed).isTrue();
    assertThat(busy.closed).isFalse();
  }

  @Test
  void aPeerWithAnotherListOfServersIsRefused() {
    Peer peer = new Peer().say(hello(0, 1));

    assertThat(peer.closed).isTrue();
    assertThat(rig.replica.status().troubles()).anyMatch(t -> t.contains("list of servers"));
  }

  @Test
  void everyMessageSurvivesTheWire() {
    assertThat(SAMPLES).allMatch(m -> MessageCodec.decode(MessageCodec.encode(m)).equals(m));
  }

  @Test
  void mutatedMessagesDecodeOrAreMalformed() {
    int malformed = 0;
    for (int round = 0; round < 100_000; round++) {
      try {
        Message message = MessageCodec.decode(mutate(MessageCodec.encode(sample())));
        assertThat(MessageCodec.decode(MessageCodec.encode(message))).isEqualTo(message);
      } catch (MalformedException e) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(1, 99_999);
  }

  @Test
  void aMutatedBlockIsMalformedUnlessItsChecksumWasMadeToFit() {
    byte[] block = blocks(Point.ORIGIN, 3).get(1).bytes();
    long[] records = {0};
    for (int round = 0; round < 20_000; round++) {
      byte[] mutant = mutate(block);
      if (!Arrays.equals(mutant, block)) {
        assertThatThrownBy(() -> Block.decode(mutant, 41)).isInstanceOf(MalformedException.class);
      }
      Block accepted;
      try {
        accepted = Block.decode(mutant.length < 4 ? mutant : Bytes.seal(mutant), 41);
      } catch (MalformedException e) {
        continue;
      }
      new RecordReader(group -> {}, (position, record) -> records[0]++).read(accepted);
    }
    assertThat(records[0]).isPositive();
  }

  @Test
  void aBlockOfAnotherTailDoesNotContinueTheLogEvenAtTheSamePosition() {
    Block marker = blocks(START, 9).get(0);

    assertThat(marker.continues(START)).isTrue();
    assertThat(marker.continues(new Point(4, START.position()))).isFalse();
  }

  @Test
  void framesOutOfTurnOrMalformedCloseOnlyTheirOwnConnection() {
    int closed = 0;
    for (int round = 0; round < 500; round++) {
      Peer bystander = connect(1);
      Peer peer = connect(0).say(state(3, true)).say(new Offer(3, ReplicaFixture.HEAP, 41, false));
      rig.settle();
      for (int frames = 0; frames < 5; frames++) {
        peer.say(random.nextBoolean() ? MessageCodec.encode(sample()) : garbage());
        rig.replica.flush();
      }
      assertThat(bystander.closed).isFalse();
      closed += peer.closed ? 1 : 0;
    }
    assertThat(closed).isPositive();

    Peer active = connect(0).say(state(6, true)).say(new Offer(6, ReplicaFixture.HEAP, 0, false));
    rig.settle();
    active.say(new Start(6, Point.ORIGIN, 0));
    blocks(Point.ORIGIN, 6).forEach(block -> active.say(block.bytes()));
    rig.settle();
    assertThat(active.heard).contains(new Progress(6, rig.replica.status().end(), true));
    assertThat(rig.replica.status().end()).isPositive();
  }

  private byte[] garbage() {
    byte[] bytes = new byte[random.nextInt(60)];
    random.nextBytes(bytes);
    return random.nextBoolean() ? bytes : mutate(blocks(Point.ORIGIN, 3).get(1).bytes());
  }

  private static List<Block> blocks(Point start, long view) {
    List<Block> blocks = new ArrayList<>();
    BlockBuilder builder = new BlockBuilder(start, view, 128, () -> 0, blocks::add);
    builder.addMarker();
    IntStream.range(0, 5).forEach(bytes -> builder.add(new Input(new byte[bytes])));
    builder.flush();
    return blocks;
  }

  private Message sample() {
    return SAMPLES.get(random.nextInt(SAMPLES.size()));
  }

  private byte[] mutate(byte[] frame) {
    int length = random.nextInt(4) == 0 ? random.nextInt(frame.length + 8) : frame.length;
    byte[] mutant = Arrays.copyOf(frame, length);
    for (int changes = random.nextInt(4); changes > 0 && length > 0; changes--) {
      mutant[random.nextInt(length)] = (byte) random.nextInt();
    }
    return mutant;
  }

  private static State state(long view, boolean leading) {
    SelfReport report =
        new SelfReport(
            ReplicaFixture.HEAP, view, true, DiskTrust.WHOLE, leading, false, true, true, 1);
    return new State(report, START, 0, 0);
  }

  /** Returns the greeting of a new process. */
  private Hello hello(int from, int to) {
    return new Hello(3, from, to, ReplicaFixture.HEAP, ++processes);
  }

  private Peer connect(int index) {
    return new Peer().say(hello(index, 2)).say(state(0, false));
  }

  private final class Peer implements Connection {
    final List<Message> heard = new ArrayList<>();
    final Listener listener = rig.replica.accept(this);
    boolean closed;

    Peer say(Message message) {
      return say(MessageCodec.encode(message));
    }

    Peer say(byte[] frame) {
      listener.received(this, frame);
      return this;
    }

    @Override
    public void send(byte[] frame) {
      heard.add(MessageCodec.decode(frame));
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
