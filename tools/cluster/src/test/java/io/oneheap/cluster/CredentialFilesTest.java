package io.oneheap.cluster;

import static io.oneheap.cluster.CredentialFiles.DEFAULT_LIFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialFilesTest {
  @TempDir Path directory;
  private CredentialFiles files;
  private Path server;

  @BeforeEach
  void create() {
    files = new CredentialFiles(directory);
    files.create(List.of(), DEFAULT_LIFE);
    server = directory.resolve("server.pem");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theThreeStepsRevokeEveryAuthorityOfAnUnfinishedReplacement(boolean renewed) {
    files.addAuthority();
    if (renewed) {
      files.renew(List.of(), DEFAULT_LIFE);
    }
    Credentials leaked = Credentials.read(server);

    files.addAuthority();
    assertThat(Credentials.read(server).authorities()).containsAll(leaked.authorities());
    files.renew(List.of(), DEFAULT_LIFE);
    assertThat(files.dropOldAuthority()).isTrue();

    assertThat(Credentials.read(server).authorities())
        .hasSize(1)
        .doesNotContainAnyElementsOf(leaked.authorities());
  }

  @Test
  void droppingWithNoReplacementSaysThatNothingWasRevoked() {
    assertThat(files.dropOldAuthority()).isFalse();
  }

  @Test
  void aRenewedKeyKeepsItsGroup() throws IOException {
    assumeTrue(Files.getAttribute(server, "unix:uid").equals(0), "only root can give files away");
    Files.setAttribute(server, "unix:gid", 4321);
    Files.setPosixFilePermissions(server, PosixFilePermissions.fromString("rw-r-----"));

    files.renew(List.of(), DEFAULT_LIFE);

    assertThat(Files.getAttribute(server, "unix:gid")).isEqualTo(4321);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(server)))
        .isEqualTo("rw-r-----");
  }
}
