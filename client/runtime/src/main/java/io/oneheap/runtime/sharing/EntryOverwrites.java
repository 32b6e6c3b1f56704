package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.BodyReads;
import io.oneheap.node.section.EntryReads;
import io.oneheap.node.section.EntryReads.Entry;
import io.oneheap.node.section.Strand;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of {@link BodyOverwrites} for a skip list or a copy-on-write list, which has one
 * lock for all its entries. An index is the key of a list's entry. Not for programs.
 */
public final class EntryOverwrites {
  private EntryOverwrites() {}

  /** Follows a read of one key, or of {@link EntryReads.Many}. Returns the version. */
  public static Slots saw(Handle collection, Slots version, Object key, boolean givesValue) {
    Strand strand = Shared.node().strand();
    BodyReads own = strand.work().bodyReads();
    BodyReads parents = own == null ? strand.work().parentsBodyReads() : null;
    if (own != null && !strand.work().hasDraftOf(collection)) {
      unnoted(() -> run(() -> own.sawEntry(collection, version, key, givesValue)));
    } else if (parents != null
        && !Shared.node().lookUps.isKeptByParent(strand, Shared.node().guardOf(collection))) {
      parents.taskSawEntry(collection, version, key);
    }
    return version;
  }

  /** Follows taking the write lock. */
  public static void locked(Handle collection) {
    Strand strand = Shared.node().strand();
    EntryReads reads = readsOf(collection);
    if (reads != null && !strand.work().hasDraftOf(collection)) {
      reads.locked(Shared.node().read(strand, collection));
    }
  }

  /** Precedes a store, under that lock. A plain one ignores the present value. */
  public static void beforeStore(Handle collection, Entry entry, boolean isPlain, String name) {
    EntryReads reads = readsOf(collection);
    if (reads != null) {
      Handle lock = Shared.node().guardOf(collection);
      if (unnoted(() -> reads.losesChange(entry, present(collection), isPlain, lock.id()))) {
        throw Shared.node()
            .blocks
            .refuseOverwrite(Shared.node().strand(), lock, "an entry of a " + name);
      }
    }
  }

  /** Precedes a removal that does not give the program the value, and so excuses no later store. */
  public static void beforeDrop(Handle collection, Entry entry) {
    EntryReads reads = readsOf(collection);
    if (reads != null) {
      long lock = Shared.node().guardOf(collection).id();
      unnoted(() -> run(() -> reads.dropping(entry, present(collection), lock)));
    }
  }

  /** Does {@link #beforeDrop} for all entries. */
  public static void beforeClear(Handle collection) {
    EntryReads reads = readsOf(collection);
    if (reads != null) {
      reads.clearing();
    }
  }

  private static @Nullable EntryReads readsOf(Handle collection) {
    BodyReads reads = Shared.node().strand().work().bodyReads();
    return reads == null ? null : reads.of(collection);
  }

  private static Slots present(Handle collection) {
    return Shared.node().read(Shared.node().strand(), collection);
  }

  /** Hashing or comparing keys runs the program's code, whose reads are then not its own. */
  private static boolean unnoted(Supplier<Boolean> check) {
    return BodyOverwrites.unnoted(() -> Places.unnoted(check));
  }

  private static boolean run(Runnable work) {
    work.run();
    return true;
  }
}
