package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.store.ObjectStore;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectMemoryTest {
  private static final int LIMIT_BYTES = 4 << 20;
  private static final int SLABS = 128;
  private static final int LAST_INT = ObjectStore.SLAB_BYTES - Integer.BYTES;

  @TempDir Path directory;

  @Test
  void slabsPastTheLimitComeFromAFileWithNoName() throws IOException {
    List<ByteBuffer> slabs = new ArrayList<>();
    long mappedBefore = mappedBytes();
    try (DirectMemory memory = new DirectMemory(LIMIT_BYTES, directory)) {
      while (slabs.size() < SLABS) {
        ByteBuffer given = memory.apply(ObjectStore.SLAB_BYTES);
        for (int at = 0; at < given.capacity(); at += ObjectStore.SLAB_BYTES) {
          int i = slabs.size();
          slabs.add(given.slice(at, ObjectStore.SLAB_BYTES).putInt(0, i).putInt(LAST_INT, -i));
        }
      }

      assertThat(mappedBytes() - mappedBefore)
          .isGreaterThanOrEqualTo(SLABS * ObjectStore.SLAB_BYTES - LIMIT_BYTES);
      assertThat(directory).isEmptyDirectory();
      for (int i = 0; i < SLABS; i++) {
        assertThat(List.of(slabs.get(i).getInt(0), slabs.get(i).getInt(LAST_INT)))
            .containsExactly(i, -i);
      }
    }
  }

  private static long mappedBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("mapped"))
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }
}
