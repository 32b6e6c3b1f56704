package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.ThisRelease;
import io.oneheap.protocol.net.Party;

/** The first frame on every connection. It says who is calling, and with which release. */
public enum Greeting {
  NODE,
  SERVER,
  OPERATOR,

  /** The active of another stripe. */
  STRIPE;

  /** Releases with different ones cannot talk. Add a {@linkplain Release level} instead. */
  public static final int WIRE_VERSION = 5;

  private static final long MAGIC = 0x0A70_6165_4865_6E4FL; // "OneHeap\n"

  /** What a first frame says. */
  public record Caller(Greeting kind, Release release) {}

  public byte[] frame() {
    return frame(ThisRelease.RELEASE);
  }

  public byte[] frame(Release release) {
    return release.write(head()).toArray();
  }

  /** Returns how such a frame starts, whichever release sends it. */
  public byte[] prefix() {
    return head().toArray();
  }

  private Output head() {
    return new Output().writeFixed(MAGIC).writeVar(WIRE_VERSION).writeText(name());
  }

  /** Returns whether the holder of a certificate may greet this way. */
  public boolean isOpenTo(Party party) {
    return switch (this) {
      case NODE -> party == Party.APPLICATION;
      case SERVER, STRIPE -> party == Party.SERVER;
      // A server's console asks the others as an operator. It has all their data anyway.
      case OPERATOR -> party == Party.OPERATOR || party == Party.SERVER;
    };
  }

  /** Reads a first frame. The exception's message is fit to show the caller. */
  public static Caller read(byte[] frame) {
    Input in = new Input(frame);
    if (in.readFixed() != MAGIC) {
      throw new MalformedException("the caller does not speak OneHeap's protocol");
    }
    long version = in.readVar();
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "the caller speaks wire version %s and this server %s. Run OneHeap %s on both"
              .formatted(version, WIRE_VERSION, ThisRelease.RELEASE.version()));
    }
    String caller = in.readText();
    Release release = Release.read(in);
    if (!release.sharesLevelWith(ThisRelease.RELEASE)) {
      throw new MalformedException(
          "the caller runs OneHeap %s and this server %s. Upgrade through a release between them"
              .formatted(release, ThisRelease.RELEASE));
    }
    for (Greeting greeting : values()) {
      if (greeting.name().equals(caller)) {
        return new Caller(greeting, release);
      }
    }
    throw new MalformedException("unknown kind of caller");
  }
}
