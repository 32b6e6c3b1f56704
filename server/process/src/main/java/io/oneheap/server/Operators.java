package io.oneheap.server;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;
import io.oneheap.store.memory.StoredVersion;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers operators' questions. None changes the heap, takes a lock or waits for a node. Objects
 * leave as they are stored: decoding them is the asker's work, and not the core thread's.
 */
public final class Operators {
  /** Answered with {@link Vitals}. */
  public static final int VITALS = 50;

  /** Takes an id. Answered with the object's type and its body. */
  public static final int OBJECT = 51;

  /** Takes an id. Answered with the object's type. */
  public static final int TYPE = 52;

  /** Takes a map, a bucket and a limit. Answered with the map's size and its next buckets. */
  public static final int BUCKETS = 53;

  /** Takes whether to ask about threads. Answered with the nodes, and then with their reports. */
  public static final int NODES = 54;

  /** Takes an id. Answered with the nodes that have a grant of its lock. */
  public static final int GRANTEES = 55;

  private final SavedState saved;
  private final Supplier<Vitals> vitals;

  Operators(SavedState saved, Supplier<Vitals> vitals) {
    this.saved = saved;
    this.vitals = vitals;
  }

  /** Throws {@link MalformedException} if the request is unknown or garbled. */
  void answer(Connection operator, Input request, @Nullable Active active) {
    int tag = request.readByte();
    operator.send(
        switch (tag) {
          case VITALS -> vitals.get().toFrame();
          case OBJECT -> object(Ids.read(request));
          case TYPE -> new Output().writeVar(saved.store().type(Ids.read(request))).toArray();
          case BUCKETS ->
              buckets(
                  Ids.read(request), request.readVar(), request.readInt(Limits.IDS_PER_MESSAGE));
          case NODES -> canvass(active).begin(operator, request.readBoolean());
          case GRANTEES -> canvass(active).grantees(Ids.read(request));
          default -> throw new MalformedException("an operator's request is unknown");
        });
  }

  private static Canvass canvass(@Nullable Active active) {
    if (active == null) {
      throw new MalformedException("an operator asked about nodes, which only the active knows");
    }
    return active.canvass;
  }

  private byte[] object(long id) {
    StoredVersion version = saved.store().read(id);
    return new Output().writeVar(version.type()).writeBytes(version.body()).toArray();
  }

  private byte[] buckets(long map, long after, int limit) {
    Output out = new Output().writeVar(saved.store().entries(map));
    return Ids.writeAll(out, saved.store().buckets(map, after, limit)).toArray();
  }
}
