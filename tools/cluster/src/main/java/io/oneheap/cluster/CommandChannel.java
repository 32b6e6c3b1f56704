package io.oneheap.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** The child's end of the lines that a {@link NodeProcess} sends and receives. Thread-safe. */
public final class CommandChannel {
  /** Tells the child's lines from what the JVM itself prints. */
  static final String MARK = "@";

  /** Each end holds this many unread lines; then the sender waits. */
  static final int QUEUED_LINES = 65_536;

  private final BlockingQueue<String> commands = new LinkedBlockingQueue<>(QUEUED_LINES);
  private final PrintStream replies =
      new PrintStream(new FileOutputStream(FileDescriptor.out), false, UTF_8);

  private CommandChannel() {}

  /**
   * Call once, first thing in {@code main}. From then on {@code System.out} goes to the log, and
   * the JVM exits, running its shutdown hooks, when the parent closes the channel or dies.
   */
  public static CommandChannel open() {
    CommandChannel channel = new CommandChannel();
    System.setOut(System.err);
    Thread reader = new Thread(channel::readUntilParentLeaves, "command-channel");
    reader.setDaemon(true);
    reader.start();
    return channel;
  }

  /** Waits for the parent's next line. */
  public String receive() throws InterruptedException {
    return commands.take();
  }

  /** Sends one line, which must hold no line break. */
  public void send(String line) {
    replies.println(MARK + requireOneLine(line));
  }

  static String requireOneLine(String line) {
    if (line.indexOf('\n') >= 0 || line.indexOf('\r') >= 0) {
      throw new IllegalArgumentException("A command or reply must be one line: " + line);
    }
    return line;
  }

  private void readUntilParentLeaves() {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        commands.put(line);
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("Lost the parent process: " + e);
    }
    System.exit(0);
  }
}
