# A counter inside a block saves half of that block

Open. This is an argument only: no fix was built.

**How it shows.** `synchronized (bank) { from -= 10; numbers.incrementAndGet(); to += 10; }`, and the node dies after the increment. The next holder finds 90 of 100.

| Option | Why not |
|---|---|
| Save the inner write alone | Java orders the earlier writes before it. A reader of `data = x; ready = true` would see the flag and not the data |
| Keep the inner lock to the block's end | It deadlocks programs that are right on one JVM, such as two blocks that count in two atomics in opposite orders |
| Undo the first half when the node dies | Others may have read it and built on it, and the increment was acknowledged |

So the half stays, as it does in one JVM when an exception leaves the block there. `heap.atomically` saves all or nothing.

What is left to try is to tell the lock's next holder, as a robust mutex does. The mark would have to be in the log, and to spare a session's lock, under which a partly saved request is normal.
