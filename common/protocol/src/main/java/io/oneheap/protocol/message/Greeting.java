package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Party;

/** The first frame on every connection. It gives the wire version and says who is calling. */
public enum Greeting {
  NODE,
  SERVER,
  OPERATOR,

  /** The active of another stripe. */
  STRIPE;

  public static final int WIRE_VERSION = 4;
  private static final long MAGIC = 0x0A70_6165_4865_6E4FL; // "OneHeap\n"

  public byte[] frame() {
    return new Output().writeFixed(MAGIC).writeVar(WIRE_VERSION).writeText(name()).toArray();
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
  public static Greeting read(byte[] frame) {
    Input in = new Input(frame);
    if (in.readFixed() != MAGIC) {
      throw new MalformedException("the caller does not speak OneHeap's protocol");
    }
    long version = in.readVar();
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "the caller speaks wire version " + version + " and this server " + WIRE_VERSION);
    }
    String caller = in.readText();
    for (Greeting greeting : values()) {
      if (greeting.name().equals(caller)) {
        return greeting;
      }
    }
    throw new MalformedException("unknown kind of caller");
  }
}
