package io.oneheap.server;

import io.oneheap.protocol.net.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of one server process. */
@Command(name = "oneheap-server", description = "Runs one server of a stripe.", sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the required options
public final class ServerMain implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "This server's data directory.")
  Path directory;

  @Option(
      names = "--servers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The stripe's servers as nodes reach them, in the same order on each.")
  List<Address> servers;

  @Option(
      names = "--index",
      required = true,
      description = "This server's place in --servers, from 0.")
  int index;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen, if not at this server's own address.")
  @Nullable Address listen;

  @Option(
      names = "--dial",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where this server reaches each of --servers, if not at their own addresses.")
  @Nullable List<Address> dial;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      description = "The most memory that objects may take, such as 512m or 30g.")
  @Nullable String capacity;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new ServerMain())
            .registerConverter(Address.class, Address::parse)
            .execute(args));
  }

  @Override
  public Integer call() {
    System.err.println("This build has the server's command line but not its core.");
    return 1;
  }
}
