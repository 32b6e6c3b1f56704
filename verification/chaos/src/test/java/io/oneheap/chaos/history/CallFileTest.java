package io.oneheap.chaos.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallFileTest {
  @Test
  void aDeadNodesFileGivesEachCallsLastWholeLine(@TempDir Path directory) throws IOException {
    List<Sighting> seen = List.of(new Sighting(1, 0), new Sighting(2, -1));
    Call returned =
        new Call(
            7,
            Kind.WRITE,
            List.of(1, 2),
            new Span(1, 5),
            new Span(2, 3),
            9,
            4,
            Outcome.RETURNED,
            seen);
    CallFile file = new CallFile(directory, "thread");
    file.write(unfinished(7));
    file.write(returned);
    file.write(unfinished(8));
    Files.writeString(directory.resolve("thread.calls"), "8 PUT 3 6", StandardOpenOption.APPEND);

    assertThat(CallFile.readAll(directory)).containsExactly(returned, unfinished(8));
  }

  private static Call unfinished(long id) {
    Span open = new Span(6, Clock.NEVER);
    return new Call(
        id,
        Kind.PUT,
        List.of(3),
        open,
        Span.NONE,
        Call.NO_TOKEN,
        Clock.NEVER,
        Outcome.UNFINISHED,
        List.of());
  }
}
