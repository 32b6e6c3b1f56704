package check;

import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.say;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import java.beans.XMLDecoder;
import java.beans.XMLEncoder;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The program that {@code run} starts. */
public class Exports {
  /** An object with collections to export. */
  public static class Order {
    public List<String> seats = new ArrayList<>(List.of("7A"));
    public Map<String, Integer> fares = new HashMap<>(Map.of("7A", 40));
  }

  static class Guarded implements Serializable {
    final Lock lock = new ReentrantLock();
    int seat = 7;
  }

  /** Set up as a cache in Redis usually is. */
  static final ObjectMapper TYPED =
      new ObjectMapper()
          .activateDefaultTyping(
              BasicPolymorphicTypeValidator.builder()
                  .allowIfSubType("java.util.")
                  .allowIfSubType("check.")
                  .build(),
              ObjectMapper.DefaultTyping.NON_FINAL);

  static void reads(String what, Callable<Boolean> read) {
    boolean right = false;
    try {
      right = read.call();
    } catch (Exception e) {
      say("threw " + e.toString().lines().findFirst().orElse(""));
    }
    expect(what, right);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("write")) {
            Files.writeString(file("order.json"), TYPED.writeValueAsString(new Order()));
            say(Files.readString(file("order.json")));
            reads(
                "the writer reads its own typed JSON",
                () -> TYPED.readValue(file("order.json").toFile(), Order.class).seats.size() == 1);
            try (ObjectOutputStream out =
                new ObjectOutputStream(Files.newOutputStream(file("guarded.ser")))) {
              out.writeObject(new Guarded());
            }
            try (XMLEncoder out = new XMLEncoder(Files.newOutputStream(file("seats.xml")))) {
              out.writeObject(new Order().seats);
            }
            JsonSerializer<Object> masked = (value, type, context) -> new JsonPrimitive("hidden");
            String json =
                new GsonBuilder()
                    .registerTypeAdapter(HashMap.class, masked)
                    .create()
                    .toJson(new Order().fares);
            expect("Gson uses the adapter for HashMap", json.equals("\"hidden\""));
            return;
          }
          reads(
              "Jackson's typed JSON is read",
              () ->
                  TYPED
                      .readValue(file("order.json").toFile(), Order.class)
                      .seats
                      .equals(List.of("7A")));
          reads(
              "a serialized object with a lock is read",
              () ->
                  ((Guarded)
                              new ObjectInputStream(Files.newInputStream(file("guarded.ser")))
                                  .readObject())
                          .seat
                      == 7);
          reads(
              "XMLEncoder's list is read",
              () ->
                  List.of("7A")
                      .equals(
                          new XMLDecoder(Files.newInputStream(file("seats.xml")), null, e -> {})
                              .readObject()));
        });
  }
}
