package io.oneheap.replication.block;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** The names of a server's files. Files with other names are left alone. */
public final class FileNames {
  /** Marks a file that is not complete. It is deleted at the next start. */
  public static final String DRAFT_SUFFIX = ".draft";

  public static final String SEGMENT_DRAFT = "log" + DRAFT_SUFFIX;

  private static final String NUMBER = "-[0-7][0-9a-f]{15}";
  private static final Pattern SEGMENT = Pattern.compile("log" + NUMBER);
  private static final Pattern SNAPSHOT = Pattern.compile("snapshot" + NUMBER + NUMBER);
  private static final Pattern DRAFT =
      Pattern.compile("(log|identity|" + SNAPSHOT + ")" + Pattern.quote(DRAFT_SUFFIX));
  private static final HexFormat HEX = HexFormat.of();

  private FileNames() {}

  public static String segment(long position) {
    return "log-" + HEX.toHexDigits(position);
  }

  /** The serial tells apart two snapshots of one position. The best snapshot's name sorts last. */
  public static String snapshot(long position, long serial) {
    return "snapshot-" + HEX.toHexDigits(position) + "-" + HEX.toHexDigits(serial);
  }

  public static boolean isSegment(String name) {
    return SEGMENT.matcher(name).matches();
  }

  public static boolean isSnapshot(String name) {
    return SNAPSHOT.matcher(name).matches();
  }

  public static boolean isDraft(String name) {
    return DRAFT.matcher(name).matches();
  }

  /** Returns a segment's position, or a snapshot's serial. */
  public static long lastNumber(String name) {
    return HexFormat.fromHexDigitsToLong(name.substring(name.lastIndexOf('-') + 1));
  }
}
