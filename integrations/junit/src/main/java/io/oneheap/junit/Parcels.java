package io.oneheap.junit;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Turns what a test and its own child processes tell each other into lines, and back. */
final class Parcels {
  record Request(long id, Task<?> task) implements Serializable {
    String threadName() {
      return "task-" + id;
    }
  }

  record Reply(long id, @Nullable Object result, @Nullable Throwable failure)
      implements Serializable {}

  private Parcels() {}

  static String pack(Serializable value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(value);
    } catch (IOException e) {
      throw new IllegalArgumentException("A task may capture and return only serializables", e);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  static <T> T unpack(String line, Class<T> type) {
    byte[] bytes = Base64.getDecoder().decode(line);
    try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      return type.cast(in.readObject());
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("Could not read a " + type.getSimpleName(), e);
    }
  }
}
