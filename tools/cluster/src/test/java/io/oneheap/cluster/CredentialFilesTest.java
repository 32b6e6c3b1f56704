package io.oneheap.cluster;

import static io.oneheap.cluster.CredentialFiles.DEFAULT_LIFE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void filesFromBeforeTheMonitorCanBeRotated_andThenIncludeIt() throws IOException {
    Path monitor = directory.resolve("monitor.pem");
    Files.delete(monitor);

    assertThat(files.dropOldAuthority()).isFalse();
    files.addAuthority();
    files.renew(List.of(), DEFAULT_LIFE);
    assertThat(files.dropOldAuthority()).isTrue();

    assertThat(Credentials.read(monitor).authorities())
        .isEqualTo(Credentials.read(server).authorities());
  }

  @Test
  void droppingWithNoReplacementSaysThatNothingWasRevoked() {
    assertThat(files.dropOldAuthority()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "1, 3"})
  void anAuthorityFileFromAnEarlierStepIsRefused(int copiedAfter, int steps) throws IOException {
    List<Runnable> all =
        List.of(
            files::addAuthority,
            () -> files.renew(List.of(), DEFAULT_LIFE),
            files::dropOldAuthority);
    Path authority = directory.resolve("authority.pem");
    all.subList(0, copiedAfter).forEach(Runnable::run);
    byte[] stale = Files.readAllBytes(authority);
    all.subList(copiedAfter, steps).forEach(Runnable::run);
    String before = Files.readString(server);
    Files.write(authority, stale);

    for (Runnable step : all) {
      assertThatThrownBy(step::run).hasMessageContaining("latest authority.pem");
    }
    assertThat(server).hasContent(before);
  }

  @Test
  void aStepThatWasCutShortCanBeRepeated() throws IOException {
    byte[] before = Files.readAllBytes(server);
    files.addAuthority();
    Files.write(server, before);
    files.addAuthority();
    files.renew(List.of(), DEFAULT_LIFE);
    before = Files.readAllBytes(server);
    files.dropOldAuthority();
    Files.write(server, before);

    assertThat(files.dropOldAuthority()).isTrue();

    assertThat(Credentials.read(server).authorities()).hasSize(1);
  }

  @Test
  void aRenewedKeyGoesWhereItsLinkLeads(@TempDir Path elsewhere) throws IOException {
    Path target = Files.move(server, elsewhere.resolve("key.pem"));
    Files.createSymbolicLink(server, target);
    Credentials before = Credentials.read(target);

    files.renew(List.of(), DEFAULT_LIFE);

    assertThat(server).isSymbolicLink();
    assertThat(Credentials.read(target).certificate()).isNotEqualTo(before.certificate());
    try (Stream<Path> left = Files.list(elsewhere)) {
      assertThat(left).containsExactly(target);
    }
  }

  @Test
  void aRenewedKeyKeepsItsAccessList() throws IOException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/setfacl")), "it needs the acl package");
    run("setfacl", "-m", "u:4321:r", server.toString());
    String before = run("getfacl", server.toString());
    assumeTrue(before.contains("user:4321:r--"), "the filesystem has no access lists");

    files.renew(List.of(), DEFAULT_LIFE);

    assertThat(run("getfacl", server.toString())).isEqualTo(before);
  }

  private static String run(String... command) throws IOException {
    return new String(new ProcessBuilder(command).start().getInputStream().readAllBytes(), UTF_8);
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
