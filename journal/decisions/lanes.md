# Lanes: a plain section with no mutex

## The problem

A `booking` change visited the node's mutex 4.2 times and allocated 3.8 KB, and a read visited it 2.2 times. With 64 threads on
1.5 cores, a holder is often preempted, and then every visit waits. A thread also needed the mutex to read what it had just written.

The floor for a section on an idle grant is two compare-and-sets, four clock reads for the lease, and the cache lines of the lock and the handle: under 1 µs.
A change adds its draft, about 60 bytes of batch, and one call that must sleep. The budgets were 2 µs for a read, 6 µs and a few hundred bytes for a change, and 1.5 µs for its result.

## The design

**Lanes and the engine keep the same state.** A trial patch had kept a lane's holder and draft apart, and *adopted* them later. Instead:

- The lock's count of holders and its "open" bits are one word. Closing the lane is the whole adoption. Whatever counts the holders closes it first,
  so no caller in the engine can forget to. Only `Grants.advance` and a settled batch open it.
- A handle's "open" bit and its count of drafts are one word too. An eviction that races a new draft is no worse than an invalidation, so drafts pin nothing.
- The engine never waits for a lane. The patch stopped all lanes at each tick, which spins for as long as a thread is preempted inside one.
  Holds and drafts are now arrays that others may read as they change, and a word keeps a strand listed while it enters.
- The stamps that a lane leaves are in fields of their own. Otherwise its late store could undo the stamp of a new grant.
- The caller encodes from handles that the engine may be changing. The engine compares creations and stamps, and encodes again if one has moved.
- A draft over a copy that changes in place keeps only the old and new values, and its result stores the numbers in place.
- A conflict check ends at once if the object has no recorded change since the section began, and the old values still stand.

## What it gained

One node on four busy cores with its server, 32 threads, 3,200 objects, two alternating runs. Cells are the calling thread's µs of CPU and bytes.
A change includes its sleep, which is nearly half. "Before" is 37ddb593, and "after" also has half an hour of other work on the node.

| Section | Before | After |
|---|---|---|
| Read, `synchronized` | 15, 10; 280 | 0.6, 0.9; 176 |
| Read, nested | 25, 27; 560 | 1.2, 1.6; 352 |
| Read, `ReentrantLock` | 13, 11; 298 | 0.8, 0.9; 176 |
| Read, a read lock | 12, 15; 266 | 1.0, 1.1; 144 |
| Three fields, `synchronized` | 55, 58; 2,900 | 31, 28; 1,370 |
| The same, `ReentrantLock` | 43, 41; 2,970 | 27, 34; 1,390 |
| A field, a list and a map | 90, 89; 5,100 | 40, 38; 3,250 |

Most of the reads' "before" is contention for the mutex, which this loop has far more of than a real program.

In a profile of `booking` on two nodes, a change spends about 4.5 µs on its caller: 1.1 in lanes and encoding, 1 in its writes and 2.5 in the engine's release.
Its result takes about 4.5 µs, and the repeat of its release 1 more. **So the result misses its budget threefold, and the bytes miss theirs too.**
The result's time is spread over first touches of memory that has gone cold during the save.

| Change | Its own gain |
|---|---|
| Lanes, drafts with no version, the short conflict check | Not measured apart. Together they are nearly all of the table. A change at home makes one call on the host |
| Lists of one element, overlays chained through their edits, no iterators, tables that keep their size | About 1,850 bytes a change in a sampled profile of `booking` before it, and 1,370 in the loop above after it. Its share of the CPU did not fall |
| Exposures kept in place, and the locks in a plain list | 18,000 sets had survived each young pause. The pause was not timed apart |

## What lost, or was not built

- **Warming the next eight results in one loop,** so that their misses overlap. The result's share went from 4.8% to 3.5% in one noisy pair of runs, and was 4.2% in an earlier one.
  It put special loads into five classes, so it was dropped.
- **Shorter lists cost calls.** With three classes of list at one call site, a tenth of the encoding is now interface dispatch.
- **One word that says a strand is plain.** It would have to be kept true by a dozen setters, some in woven code, and one that forgot would give wrong answers.
  `Strand.isPlain` tests the fields themselves. A whole read, with two such tests, takes under 1 µs.
- **A log in place of the table of recent changes** could save at most 0.4 µs a result. Its order against the log of evictions decides conflicts, so it was left.
- **A wrong guess:** that random runs would reach drafts with no version. Their cells hold strings, so none did. The `Counter` workload now does.
- The first use of each grant still goes through the engine, so a lent lock costs one visit when it comes back.
