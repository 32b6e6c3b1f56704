package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
  @TempDir Path directory;
  private Process process;
  private PidFile file;

  @BeforeEach
  void rememberOneProcess() throws IOException {
    process = new ProcessBuilder("cat").start();
    file = new PidFile(directory.resolve("server.pid"));
    file.write(process.pid());
  }

  @AfterEach
  void endIt() {
    process.destroyForcibly().onExit().join();
  }

  @Test
  void findsTheProcessOnlyWhileItRuns() {
    assertThat(file.process()).contains(process.toHandle());
    endIt();
    assertThat(file.process()).isEmpty();
  }

  @Test
  void pidThatAnotherProcessNowHasIsNotClaimed() throws IOException {
    String remembered = Files.readString(file.path());
    Files.writeString(
        file.path(), remembered.replaceFirst("\\d+", Long.toString(ProcessHandle.current().pid())));
    assertThat(file.process()).isEmpty();
  }

  @Test
  void copyDoesNotClaimTheOriginalsProcess() throws IOException {
    Path copy = Files.copy(file.path(), directory.resolve("copy.pid"));
    assertThat(new PidFile(copy).process()).isEmpty();
  }

  @Test
  void missingOrDamagedFileNamesNoProcess() throws IOException {
    Files.writeString(file.path(), "-1\n");
    assertThat(file.process()).isEmpty();
    Files.delete(file.path());
    assertThat(file.process()).isEmpty();
  }
}
