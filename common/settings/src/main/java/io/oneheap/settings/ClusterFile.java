package io.oneheap.settings;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads lines of {@code name = value}. {@link java.util.Properties} would lose their numbers, drop
 * the backslashes of a path, and keep a comment after a value.
 */
final class ClusterFile {
  private static final int MAX_BYTES = 64 << 10;
  private static final Pattern LINE =
      Pattern.compile(
          "(?:export\\s+)?([\\w.\\- ]{1,80}?)\\s*[=:](?:\\s*(?![\\s#]))?(\"[^\"]*\"|'[^']*'|.*?)(?:\\s+#.*)?");

  /** {@code where} names the file and the line. */
  record Line(String where, String name, String value) {}

  private ClusterFile() {}

  static List<Line> read(Path file) {
    List<Line> lines = new ArrayList<>();
    int number = 0;
    for (String written : text(file).lines().toList()) {
      String where = file + ", line " + ++number;
      String line = written.replaceAll("\\h", " ").strip();
      Matcher parts = LINE.matcher(line);
      if (parts.matches()) {
        lines.add(new Line(where, parts.group(1), parts.group(2)));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        // The line is not quoted, since a file of keys may have been named by mistake.
        throw new SettingsException(where + ": Write each setting as name = value.");
      }
    }
    return lines;
  }

  private static String text(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new SettingsException(file + " is over 64 KB, so it is not a cluster's file.");
      }
      return SavedText.decode(bytes);
    } catch (NoSuchFileException e) {
      throw new SettingsException(
          "The cluster's file %s does not exist. Correct its name, or make it with `oneheap init`."
              .formatted(file.toAbsolutePath()));
    } catch (IOException e) {
      throw new SettingsException("Cannot read the cluster's file " + file + " (" + e + ").");
    }
  }
}
