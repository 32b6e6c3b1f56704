package io.oneheap.bench.node;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Writes each message between the driver and a node as one line of JSON. */
public final class Messages {
  private static final Gson JSON =
      new GsonBuilder()
          .registerTypeHierarchyAdapter(Histogram.class, new HistogramAdapter())
          .enableComplexMapKeySerialization()
          .create();

  private Messages() {}

  public static String write(Object message) {
    return JSON.toJson(message);
  }

  public static <T> T read(String line, Class<T> type) {
    return JSON.fromJson(line, type);
  }

  /** Writes an order, after the name of its kind. */
  public static String writeOrder(Order order) {
    return order.getClass().getSimpleName() + write(order);
  }

  static Order readOrder(String line) {
    for (Class<?> kind : Order.class.getPermittedSubclasses()) {
      if (line.startsWith(kind.getSimpleName() + "{")) {
        return (Order) read(line.substring(kind.getSimpleName().length()), kind);
      }
    }
    throw new IllegalArgumentException("The driver sent an unknown order");
  }

  private static final class HistogramAdapter extends TypeAdapter<Histogram> {
    @Override
    public void write(JsonWriter out, Histogram histogram) throws IOException {
      byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
      int length = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
      out.value(Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, length)));
    }

    @Override
    public Histogram read(JsonReader in) throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(in.nextString()));
      try {
        return Histogram.decodeFromCompressedByteBuffer(bytes, 0);
      } catch (DataFormatException e) {
        throw new IOException("A histogram is damaged", e);
      }
    }
  }
}
