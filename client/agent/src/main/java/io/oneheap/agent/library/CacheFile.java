package io.oneheap.agent.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oneheap.agent.classfile.Checksum;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link WovenLibraries} from one start to the next, in the user's cache directory. There is
 * a file for each combination of agent, options, JDK and program. The class path is no part of
 * that, since a deploy changes it, and each entry is checked anyway. It only saves time, so a start
 * that cannot read or write it goes without.
 */
public final class CacheFile implements Runnable {
  /** A start that surveyed fewer classes has too little to gain. */
  private static final int FEWEST_MISSES = 200;

  /** By then an application has started. It may be killed later, or run for months. */
  private static final Duration START = Duration.ofMinutes(1);

  private final WovenLibraries libraries;
  private final String options;

  /** Guarded by this. Null until it is known, and after saving. */
  private @Nullable Path file;

  public CacheFile(WovenLibraries libraries, String options) {
    this.libraries = libraries;
    this.options = options;
  }

  /** Loads the file, and saves it after the start or at exit. Nothing waits for the loading. */
  @Override
  public void run() {
    try {
      load();
      Runtime.getRuntime().addShutdownHook(new Thread(this::save, "oneheap-cache-saver"));
      Thread.sleep(START.toMillis());
      save();
    } catch (IOException
        | URISyntaxException
        | InterruptedException
        | RuntimeException goesWithout) {
      libraries.close();
    }
  }

  private synchronized void load() throws IOException, URISyntaxException {
    Path agent =
        Path.of(CacheFile.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String key = Long.toHexString(Checksum.of(agent)) + keyOf(options, System.getProperties());
    CacheDirectory directory = CacheDirectory.open();
    Path path = directory.file(Checksum.of(key.getBytes(UTF_8)));
    file = path;
    if (directory.isOwn(path)) {
      // A channel would take the file's size in direct memory, and keep it for this thread.
      try (InputStream in = new FileInputStream(path.toFile())) {
        libraries.decode(in.readAllBytes());
      }
    }
  }

  /** A program is named by its main class or its jar, less any folder and version. */
  static String keyOf(String options, Properties system) {
    String program =
        system
            .getProperty("sun.java.command", "")
            .replaceFirst("(?s) .*", "")
            .replaceFirst(".*[/\\\\]", "")
            .replaceFirst("[-_0-9].*", "");
    return String.join("\n", "", options, Runtime.version().toString(), program);
  }

  private synchronized void save() {
    Path path = file;
    file = null;
    try {
      if (path != null && libraries.misses() >= FEWEST_MISSES) {
        CacheDirectory.open().write(path, libraries.encode());
      }
    } catch (IOException goesWithout) {
      // The next start weaves again.
    } finally {
      libraries.close();
    }
  }
}
