package io.oneheap.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Remembers a process across runs of this program. The first line is the pid. The rest is the boot
 * and the tick at which the process began, so a reused pid never matches, and the file's own path,
 * so a copied directory does not claim the original's processes.
 */
record PidFile(Path path) {
  // Indexes into /proc/PID/stat, counted from the field after the command's name.
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TICKS = 19;

  void write(long pid) {
    try {
      Files.writeString(path, describe(pid).orElse(""));
    } catch (IOException e) {
      throw new ClusterException("Could not write " + path, e);
    }
  }

  /** The remembered process, if it still runs. */
  Optional<ProcessHandle> process() {
    try {
      String remembered = Files.readString(path);
      return remembered
          .lines()
          .findFirst()
          .filter(line -> line.matches("\\d{1,9}"))
          .flatMap(line -> ProcessHandle.of(Long.parseLong(line)))
          .filter(process -> describe(process.pid()).filter(remembered::equals).isPresent());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new ClusterException("Could not read " + path, e);
    }
  }

  private Optional<String> describe(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // Where nothing reaps orphans, a dead process stays listed. Its last thread frees its ports.
      if (fields[STATE].equals("Z") && fields[THREADS].equals("1")) {
        return Optional.empty();
      }
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      return Optional.of(pid + "\n" + boot + " " + fields[START_TICKS] + "\n" + path + "\n");
    } catch (IOException e) {
      return Optional.empty(); // The process has ended.
    }
  }
}
