package io.oneheap.node;

import static java.util.stream.Collectors.joining;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one ordered connection to a stripe's active, and the quiet ones on which the node hears of a
 * new view. What is sent while there is no active is dropped: a check-in says it all again.
 */
final class StripeLink {
  private final Environment environment;
  private final List<Line> lines = new ArrayList<>();
  private @Nullable Incarnation receiver;
  private @Nullable Line active;
  private @Nullable Line speaking;
  private long heap;
  private long view;
  private boolean unflushed;
  private boolean expectsMore;

  long bytesSent;
  long upkeepBytesSent;
  long bytesReceived;

  StripeLink(List<Address> seeds, Environment environment) {
    this.environment = environment;
    seeds.forEach(this::addLine);
  }

  void deliverTo(Incarnation incarnation) {
    receiver = incarnation;
  }

  boolean hasActive() {
    return active != null;
  }

  void send(Consumer<ToStripe> messages) {
    if (active != null) {
      active.send(messages);
      unflushed = true;
      expectsMore = false;
    }
  }

  /** Sends a message that can wait for the next frame or tick. */
  void sendWithNext(Consumer<ToStripe> message) {
    if (active != null) {
      active.send(message);
    }
  }

  /** Sends as many messages as the ids need. */
  void sendIds(long[] ids, BiConsumer<ToStripe, long[]> message) {
    for (int from = 0; from < ids.length; from += Limits.IDS_PER_MESSAGE) {
      long[] part =
          Arrays.copyOfRange(ids, from, Math.min(ids.length, from + Limits.IDS_PER_MESSAGE));
      send(stripe -> message.accept(stripe, part));
    }
  }

  void sendUpkeep(Consumer<ToStripe> message) {
    if (active != null) {
      active.sendUpkeep(message);
    }
  }

  boolean isUnflushed() {
    return unflushed;
  }

  /** Says that the last message had better leave with some that are about to follow. */
  void expectMore() {
    expectsMore = true;
  }

  boolean expectsMore() {
    return expectsMore;
  }

  void flush() {
    unflushed = false;
    if (active != null) {
      active.flush();
    }
  }

  void tick() {
    lines.forEach(Line::tick);
  }

  void hangUpAll() {
    lines.forEach(Line::hangUp);
  }

  /** Says what is known of each server, for an error message. */
  String describe() {
    return lines.stream().map(line -> line.address + " " + line.state).collect(joining("; "));
  }

  void onFrame(Line line, byte[] frame) {
    bytesReceived += Connection.FRAME_HEADER_BYTES + frame.length;
    speaking = line;
    try {
      for (Input in = new Input(frame); in.hasRemaining() && line.isOpen(); ) {
        ToNodeCodec.read(in, Objects.requireNonNull(receiver));
      }
    } catch (MalformedException e) {
      hangUp("does not speak OneHeap's protocol (" + e.getMessage() + ")");
    }
  }

  /** Guards every message that only the active may send. */
  void expectActive() {
    if (speaking != active) {
      throw new MalformedException("it spoke as the active before any check-in");
    }
  }

  /** Returns whether the speaker is now the active, with which the node must check in. */
  boolean onRole(Role role) {
    Line line = Objects.requireNonNull(speaking);
    if (heap != 0 && role.heap() != 0 && role.heap() != heap) {
      line.state = "holds another heap than this node joined, so the node must be restarted";
      return false;
    }
    // Seeds that name the whole stripe are kept as they are: they may be the only route to it.
    for (int i = 0; i < role.servers().size() && lines.size() < role.servers().size(); i++) {
      if (i != role.self()) {
        addLine(role.servers().get(i));
      }
    }
    line.state = role.active() ? "is active but has no mirror or cannot save" : "is not active";
    if (!role.active() || role.view() < view || (active != null && role.view() == view)) {
      return false;
    }
    if (active != null) {
      active.hangUp();
    }
    if (!line.isOpen()) { // A connection checks in once at most.
      return false;
    }
    active = line;
    heap = role.heap();
    view = role.view();
    return true;
  }

  void onWelcome() {
    Objects.requireNonNull(speaking).resetBackoff();
  }

  /** Closes the connection that is being read. */
  void hangUp(String state) {
    Line line = Objects.requireNonNull(speaking);
    line.state = state;
    line.hangUp();
  }

  void onHungUp(Line line) {
    if (line == active) {
      active = null;
    }
  }

  private void addLine(Address address) {
    if (lines.stream().noneMatch(line -> line.address.equals(address))) {
      lines.add(new Line(address, this, environment));
    }
  }
}
