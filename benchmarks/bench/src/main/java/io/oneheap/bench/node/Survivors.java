package io.oneheap.bench.node;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingStream;

/**
 * Estimates how many objects of each class survive their first young collection. The collector
 * copies survivors into small buffers, and the flight recorder names the object that begins each
 * buffer. That object stands for the whole buffer. Thread-safe.
 */
public final class Survivors {
  private static final String PROPERTY = "bench.survivors";
  private static final int CLASSES_LISTED = 12;

  /** Turns the count on in a node. Buffers of 4 KB give enough samples, but lengthen the pauses. */
  public static final List<String> JVM_OPTIONS =
      List.of("-D" + PROPERTY + "=true", "-XX:-ResizePLAB", "-XX:YoungPLABSize=512");

  private final Map<String, Double> objectsByClass = new HashMap<>();
  private final Set<Integer> collections = new HashSet<>();

  Survivors() {
    if (Boolean.getBoolean(PROPERTY)) {
      RecordingStream events = new RecordingStream();
      for (String name : List.of("jdk.PromoteObjectInNewPLAB", "jdk.PromoteObjectOutsidePLAB")) {
        events.enable(name);
      }
      events.onEvent(this::note);
      events.startAsync();
    }
  }

  /** Returns the mean for one collection since the last call: in all, and for the main classes. */
  synchronized Map<String, Double> take() {
    Map<String, Double> readings = new HashMap<>();
    int count = collections.size();
    objectsByClass.values().forEach(some -> readings.merge("survivors", some / count, Double::sum));
    objectsByClass.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(CLASSES_LISTED)
        .forEach(one -> readings.put("survivors " + one.getKey(), one.getValue() / count));
    readings.replaceAll((name, objects) -> Math.rint(objects));
    objectsByClass.clear();
    collections.clear();
    return readings;
  }

  private synchronized void note(RecordedEvent event) {
    collections.add(event.getInt("gcId"));
    if (event.getInt("tenuringAge") == 0) {
      double objects =
          event.hasField("plabSize")
              ? (double) event.getLong("plabSize") / event.getLong("objectSize")
              : 1;
      objectsByClass.merge(event.getClass("objectClass").getName(), objects, Double::sum);
    }
  }
}
