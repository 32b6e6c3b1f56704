package io.oneheap.protocol.operator;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.message.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A server's answers to an operator. Each frame is true and a result, or false and a sentence that
 * says why not. The small results are here; {@link ServerStatus} and {@link Vitals} are the others.
 */
public final class Reply {
  /** The refusal of an order from anyone else. Asking again will not help. */
  public static final String NEEDS_OPERATOR = "That takes an operator's credentials.";

  private Reply() {}

  /** An object as the store has it. */
  public record Saved(int type, Input body) {
    public void write(Output out) {
      out.writeVar(type).writeBytes(body);
    }

    static Saved read(Input in) {
      return new Saved(in.readInt(Integer.MAX_VALUE), in);
    }
  }

  /** A map's size, and some of its buckets. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Buckets(long size, long[] ids) {
    public void write(Output out) {
      Ids.writeAll(out.writeVar(size), ids);
    }

    static Buckets read(Input in) {
      return new Buckets(in.readVar(), Ids.readAll(in));
    }
  }

  /** A bucket that has entries of a map. */
  public record MapBucket(long map, long bucket) {
    public Output write(Output out) {
      return out.writeVar(map).writeVar(bucket);
    }

    static MapBucket read(Input in) {
      return new MapBucket(in.readVar(), in.readVar());
    }
  }

  /**
   * A node, and how many locks it has and awaits. Only a connected one is asked for a report. Its
   * release is unknown until it has checked in with this active.
   */
  public record Node(
      long incarnation,
      String name,
      @Nullable Release release,
      boolean connected,
      long grants,
      long awaited) {
    public void write(Output out) {
      out.writeFixed(incarnation).writeText(name).writeBoolean(release != null);
      if (release != null) {
        release.write(out);
      }
      out.writeBoolean(connected).writeVar(grants).writeVar(awaited);
    }

    static Node read(Input in) {
      return new Node(
          in.readFixed(),
          in.readText(),
          in.readBoolean() ? Release.read(in) : null,
          in.readBoolean(),
          in.readVar(),
          in.readVar());
    }
  }

  /** A node's {@link io.oneheap.protocol.NodeReport}, which the active passes on unread. */
  public record Report(long incarnation, Input report) {
    public void write(Output out) {
      out.writeFixed(incarnation).writeBytes(report);
    }

    public static Report read(Input in) {
      return new Report(in.readFixed(), in);
    }
  }

  /** A node that has a grant of a lock. */
  public record Grantee(long incarnation, String name, Mode mode) {
    public void write(Output out) {
      out.writeFixed(incarnation).writeText(name).writeChoice(mode);
    }

    static Grantee read(Input in) {
      return new Grantee(in.readFixed(), in.readText(), Mode.read(in));
    }
  }

  /** How far an eviction has got. */
  public record Eviction(String id, boolean expired) {
    public void write(Output out) {
      out.writeText(id).writeBoolean(expired);
    }

    static Eviction read(Input in) {
      return new Eviction(in.readText(), in.readBoolean());
    }
  }

  /**
   * How far a stripe has got.
   *
   * @param turningPoints within a view, counts the records near which the logs must not be cut
   * @param includesCopied whether the stripe still has all that the asker has copied from it
   */
  public record Reach(
      ServerStatus status, Progress progress, long turningPoints, boolean includesCopied) {
    public long position() {
      return status.log().savedPosition();
    }

    public void write(Output out) {
      status.write(out);
      progress.write(out).writeVar(turningPoints).writeBoolean(includesCopied);
    }

    static Reach read(Input in) {
      return new Reach(ServerStatus.read(in), Progress.read(in), in.readVar(), in.readBoolean());
    }
  }

  public static byte[] of(Consumer<Output> result) {
    Output out = new Output().writeBoolean(true);
    result.accept(out);
    return out.toArray();
  }

  public static byte[] ofNumber(long number) {
    return of(out -> out.writeVar(number));
  }

  public static <T> byte[] ofList(List<T> items, BiConsumer<T, Output> writer) {
    return of(out -> writeList(out, items, writer));
  }

  public static byte[] refusal(String reason) {
    return new Output().writeBoolean(false).writeText(reason).toArray();
  }

  /** Returns a frame's result, or throws its refusal. */
  public static Input open(Input frame) throws RefusedException {
    if (!frame.readBoolean()) {
      throw new RefusedException(frame.readText());
    }
    return frame;
  }

  static <T> void writeList(Output out, List<T> items, BiConsumer<T, Output> writer) {
    out.writeVar(items.size());
    items.forEach(item -> writer.accept(item, out));
  }

  static <T> List<T> readList(Input in, Function<Input, T> reader) {
    List<T> items = new ArrayList<>();
    for (int count = in.readCount(Integer.MAX_VALUE); count > 0; count--) {
      items.add(reader.apply(in));
    }
    return List.copyOf(items);
  }
}
