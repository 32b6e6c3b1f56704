package io.oneheap.agent.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheDirectoryTest {
  @TempDir Path caches;

  @Test
  void itKeepsEightOfItsOwnFilesAndAllOthers() throws IOException {
    CacheDirectory directory = new CacheDirectory(caches, user());
    Path invoice = Files.createFile(directory.file(0).resolveSibling("invoice.pdf"));
    Files.setLastModifiedTime(invoice, FileTime.fromMillis(0));

    for (int key = 0; key < 20; key++) {
      directory.write(directory.file(key), new byte[1]);
    }

    assertThat(invoice.toFile().getParentFile().list()).hasSize(9).contains("invoice.pdf");
  }

  @Test
  void itFollowsNoLink(@TempDir Path elsewhere) throws IOException {
    Path own = Files.createDirectory(caches.resolve("oneheap"));
    Files.createSymbolicLink(own.resolve("woven"), elsewhere);

    assertThatIOException().isThrownBy(() -> new CacheDirectory(caches, user()));
  }

  @Test
  void itUsesNoDirectoryOfAnotherUser() throws IOException {
    Files.createDirectory(caches.resolve("oneheap"));

    assertThatIOException().isThrownBy(() -> new CacheDirectory(caches, user() + 1));
  }

  @Test
  void itUsesNoDirectoryThatOthersCouldSwap() throws IOException {
    Files.setPosixFilePermissions(caches, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException().isThrownBy(() -> new CacheDirectory(caches, user()));
  }

  private int user() throws IOException {
    return (int) Files.getAttribute(caches, "unix:uid");
  }
}
