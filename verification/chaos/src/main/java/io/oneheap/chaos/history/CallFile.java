package io.oneheap.chaos.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One thread's calls, a line each time that one advances. Nothing is buffered, so a line outlives
 * the process that wrote it. A call's last line counts.
 */
public final class CallFile {
  private static final String SUFFIX = ".calls";
  private static final String ABSENT = "-";

  private final FileOutputStream out;

  public CallFile(Path directory, String name) throws IOException {
    out = new FileOutputStream(directory.resolve(name + SUFFIX).toFile());
  }

  public void write(Call call) {
    String line =
        String.join(
            " ",
            Long.toString(call.id()),
            call.kind().name(),
            join(call.targets()),
            time(call.span().fromMicros()),
            time(call.span().untilMicros()),
            time(call.held().fromMicros()),
            time(call.held().untilMicros()),
            call.token() == Call.NO_TOKEN ? ABSENT : Long.toString(call.token()),
            time(call.acknowledgedMicros()),
            call.outcome().name(),
            join(call.seen()));
    try {
      out.write((line + "\n").getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the calls of every file in a directory, each thread's in order. */
  public static List<Call> readAll(Path directory) throws IOException {
    List<Call> calls = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        String text = Files.readString(file, US_ASCII);
        // A kill may cut the last line short. What it was about to announce never happened.
        String wholeLines = text.substring(0, text.lastIndexOf('\n') + 1);
        wholeLines.lines().map(CallFile::parse).forEach(call -> addOrReplace(calls, call));
      }
    }
    return calls;
  }

  private static void addOrReplace(List<Call> calls, Call call) {
    int last = calls.size() - 1;
    if (last >= 0 && calls.get(last).id() == call.id()) {
      calls.set(last, call);
    } else {
      calls.add(call);
    }
  }

  private static Call parse(String line) {
    String[] words = line.split(" ", -1);
    return new Call(
        Long.parseLong(words[0]),
        Kind.valueOf(words[1]),
        split(words[2], Integer::valueOf),
        new Span(parseTime(words[3]), parseTime(words[4])),
        new Span(parseTime(words[5]), parseTime(words[6])),
        words[7].equals(ABSENT) ? Call.NO_TOKEN : Long.parseLong(words[7]),
        parseTime(words[8]),
        Outcome.valueOf(words[9]),
        split(words[10], CallFile::parseSighting));
  }

  private static Sighting parseSighting(String text) {
    String[] sides = text.split("=", -1);
    return new Sighting(Integer.parseInt(sides[0]), Long.parseLong(sides[1]));
  }

  private static String time(long micros) {
    return micros == Clock.NEVER ? ABSENT : Long.toString(micros);
  }

  private static long parseTime(String word) {
    return word.equals(ABSENT) ? Clock.NEVER : Long.parseLong(word);
  }

  private static String join(List<?> items) {
    return items.isEmpty()
        ? ABSENT
        : items.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private static <T> List<T> split(String word, Function<String, T> parse) {
    return word.equals(ABSENT) ? List.of() : Stream.of(word.split(",")).map(parse).toList();
  }
}
