# A virtual thread that re-entered a lock thousands of times held it for 70 s (fixed)

- **Found** by the record of the promises, on four stripes with seed 30784, at 0867371f. It broke `recovering`. Nothing was lost.
- **Showed:** a virtual thread on JDK 25 recursed inside `synchronized` until its stack overflowed, on a node with many busy virtual threads. Its ten calls held the lock from 0.02 s to 70 s, and the other nodes waited.
- **Cause:** each entry and each exit took the node's mutex. From JDK 24 on, a virtual thread that missed the mutex for about 10 µs yielded its carrier, and then waited behind every other thread that could run.
  No fault is needed, and no recursion: a block that writes 5,000 objects paid the same way.
- **Fix:** a re-entry and its exit are counted without the mutex (`Reentries`), and the lease is still checked. For all other work, a virtual thread spins for up to 2 ms before it gives up its carrier.
  Once one has spun in vain, none does until it has had the mutex, since the mutex's holder may need a carrier.
- **Measured** with 200 busy virtual threads on three carriers, on a loaded machine, for 10 s each. The spin was then 5 ms.

  | A block that | Before | Re-entries alone | With the spin |
  |---|---|---|---|
  | Recurses until it overflows, at worst, with its save | 4,373 ms | 73 ms in the first 80 | 170 ms |
  | Writes 5,000 objects, at the median | 250 ms | 410 ms | 32 ms |

- **Test:** the case `fixed/virtual-holder-stalls-deep`. One half re-enters while another thread has the mutex, and the other asserts a least time on the carrier. Both fail without the fix.
- **Cost:** up to 2 ms of each carrier for one long hold of the mutex. A holder still loses its carrier after that.
