package io.oneheap.cluster;

import io.oneheap.protocol.net.Party;
import io.oneheap.transport.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A local cluster uses TLS if its directory has credentials. They are read only when needed. */
final class LocalSecurity {
  private final Path directory;
  private @Nullable Security operator;

  LocalSecurity(Path clusterDirectory) {
    directory = clusterDirectory.resolve(NewClusterFile.CREDENTIALS);
  }

  CredentialFiles files() {
    return new CredentialFiles(directory);
  }

  boolean isTls() {
    return Files.isDirectory(directory);
  }

  /** The value of the setting of that name. */
  String credentials() {
    return isTls() ? directory.toString() : "none";
  }

  synchronized Security operator() {
    if (operator == null) {
      operator = isTls() ? Security.tls(directory, Party.OPERATOR) : Security.LOOPBACK;
    }
    return operator;
  }
}
