package io.oneheap.cli;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.oneheap.protocol.net.Topology;
import io.oneheap.settings.SettingsException;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How a command prints, refuses its arguments and ends. */
@SuppressWarnings("NullAway.Init") // picocli sets the spec
abstract class Subcommand implements Callable<Integer> {
  private static final Gson JSON = new GsonBuilder().disableHtmlEscaping().create();

  @Spec private CommandSpec spec;

  /** Does the work, and returns whether it succeeded. */
  abstract boolean run();

  @Override
  public final Integer call() {
    try {
      return run() ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (SettingsException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  final void print(String line) {
    spec.commandLine().getOut().println(line);
  }

  final void printJson(Object value) {
    print(JSON.toJson(value));
  }

  /** Prints to standard error, which scripts do not parse. */
  final void remark(String line) {
    spec.commandLine().getErr().println(line);
  }

  final ProgressBar progressBar(String stage) {
    return new ProgressBar(spec.commandLine().getErr(), stage);
  }

  final void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  final <T> T parse(String option, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), option + ": " + e.getMessage(), e);
    }
  }

  final void requireStripes(@Nullable Integer count) {
    require(
        count == null || (count >= 1 && count <= Topology.MAX_STRIPES),
        "--stripes must be from 1 to " + Topology.MAX_STRIPES + ", not " + count);
  }
}
