package io.oneheap.server;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;
import io.oneheap.store.ObjectStore;
import java.util.function.Supplier;

/**
 * Answers operators' questions. None changes the heap, takes a lock or waits for a node. Objects
 * leave as they are stored: decoding them is the asker's work, and not the core thread's.
 */
public final class Operators {
  /** Answered with {@link Vitals}. */
  public static final int VITALS = 50;

  /** Takes an id. Answered with the object's type and its body. */
  public static final int OBJECT = 51;

  /** Takes ids. Answered with the type of each. */
  public static final int TYPES = 52;

  /** Takes a map's id and a limit. Answered with its count of entries, and its first buckets. */
  public static final int BUCKETS = 53;

  private final SavedState saved;
  private final Supplier<Vitals> vitals;

  Operators(SavedState saved, Supplier<Vitals> vitals) {
    this.saved = saved;
    this.vitals = vitals;
  }

  /** Throws {@link MalformedException} if the request is unknown or garbled. */
  void answer(Connection operator, Input request) {
    int tag = request.readByte();
    operator.send(
        switch (tag) {
          case VITALS -> vitals.get().toFrame();
          case OBJECT -> object(Ids.read(request));
          case TYPES -> types(Ids.readAll(request));
          case BUCKETS -> buckets(Ids.read(request), request.readInt(Limits.IDS_PER_MESSAGE));
          default -> throw new MalformedException("an operator's request is unknown");
        });
  }

  private byte[] object(long id) {
    ObjectStore.Version version = saved.store().read(id);
    return new Output().writeVar(version.type()).writeBytes(version.body()).toArray();
  }

  private byte[] types(long[] ids) {
    Output out = new Output().writeVar(ids.length);
    for (long id : ids) {
      out.writeVar(saved.store().type(id));
    }
    return out.toArray();
  }

  private byte[] buckets(long map, int limit) {
    Output out = new Output().writeVar(saved.store().entries(map));
    return Ids.writeAll(out, saved.store().buckets(map, 0, limit)).toArray();
  }
}
