# What a node's pause and its reads really spend on

## The problem and the floor

A `booking` node paused for 25 ms every 10 s, which set p99 from 100,000 requests a second. The budget is 9 ms, and 40 µs of CPU a request, where it took 61.
**The pause is shorter but still over its budget at full size, and the CPU did not measurably fall.**

A pause must scan the stacks, free 1,200 regions and move the visitors on probation: about 3 ms. Each scattered dirty card adds about 2 µs of a worker's time.

## Method

One node of full size (2 GB, 64 threads, 12,500 home sessions and 50,000 others) ran on two cores, against one server and a second node that visited it.
Other work loaded every core, so times varied twofold, and G1's counts are the evidence. Each row is the last two pauses of one run; the first has one pause.

A heap dump shows only the references that are still there. So the card table was copied out too, with refinement off, and joined with the dump.
That found stores whose values were long gone, or were never young.

| | Weak references found | Cards scanned | Copied, MB | Pause, ms |
|---|---|---|---|---|
| Before | 15,900 | 17,100 | 8.6 | 36 |
| Arrays with no instance; arrays of up to 4 KiB change in place | 3,900; 3,500 | 10,500; 10,700 | 7.2; 5.9 | 15; 18 |
| An encoded copy is decoded at its first change, and then changes in place | 5,000; 3,800 | 10,500 | 5.9; 5.3 | 23; 17 |
| Locks keep their queues elsewhere; a copy's arrival stores no constant in its handle | 4,200; 4,200 | 6,000; 6,100 | 5.4; 5.1 | 21; 16 |

The changes within a row were not run apart, but the weak references are the first one's alone. The last run's two pauses before those took 8 and 20 ms.
At full size, the second and third rows took the median pause from 25, 25 and 26 ms to 22, 22 and 14, in alternating runs on a slightly busy host. The last row was not timed there.
It was measured with a pool of queues. The simulator took that for a leak, so they are in a table by id, which empties.

## Arrays with no instance

An array has no field for its handle, so each visitor's needed a weak entry, and every one of those survived a pause. Now a method that only indexes or measures
a field's primitive array gets the handle in its place. The analysis is of one method, so an array that is returned, passed on or mixed with another still gets an instance.

| Rejected on paper | Why |
|---|---|
| Find an array's id by its identity hash | An unshared array may have the same hash |
| Keep every visitor's array for good | It helps only while all sessions' arrays fit, and keeps garbage |
| Arrays of objects too | Their stores need a check of the type, and programs mostly use lists |

## The CPU

| Part of a node's profile | Share, % |
|---|---|
| Reading the session, and loading it ahead | 27 |
| Sleeping and waking, mostly in the kernel | 24 |
| Frames: results 4.5, copies 4.4, locks 2 | 11 |
| The seat step, with its sleeps | 7 |
| Writing the socket | 5 |

The reads are mostly waits for memory. One thread read 3,000 sessions at random, and changed variant every 200 reads. Most variants are unsound, and only bound a gain.

| Variant | µs a session, in two rounds |
|---|---|
| As it is | 17.8; 19.4 |
| No hook before calls through an interface | 16.1; 17.9 |
| No look-up of the thread's notes for a string | 17.5; 19.2 |
| No loading of a part's strings ahead | 19.2; 20.3 |
| That, and no check for most strings | 18.8; 20.3 |

So all the checks cost about 2.5 µs, and the floor of 5 µs in [field-reads.md](field-reads.md) does not hold while other cores use the memory.

| Tried | Result |
|---|---|
| Load an object ahead at its first read, if the last was read whole | A read took 1 µs longer, in turns of 25 ms in the full node |
| Touch every line of each child's arrays at the lock | 1 µs longer |
| Touch the children in two passes | Level |
| Keep the thread's notes in the method's variable for the hook | Level, in separate processes, whose noise would hide 1 µs |
| Move the hook's rare part out of line; break up a pause's groups gradually | Kept, and not measured apart |
| Remove `InliningLimit` | The compilers took 49 s of CPU against 17, and were quiet after 80 s against 20. Warm, it was level. It stays |
| `LockSupport.park` for a caller's sleep | On paper 4%, but a program's `unpark` that merges with ours cannot be detected |

## `day` and `roaming`

Neither has one large gap. In `day`, births and removals took 8%, fares 3.5%, and unlocked reads of seat maps 2%. One request in 25 fetched a copy, and more nodes would raise that.
In `roaming`, sleeping and waking took 20%, frames 13% and writes 9%.

Each eviction of a long-cached handle dirtied it, to keep its weak reference for the next: 11,000 cards while absent keys aged out. It is now stored only if the handle comes back. That was not measured again.

## Wrong guesses

- That the bytes which survive set the pause. The phases for cards and weak references were over half of it, though the first also copies.
- That 100 KB of code made the reads slow. Removing the checks gave an eighth.
- That `day` flushed the cache. The driver had filled it with the sessions that it replaced. It did show that a full cache needs about a minute, with pauses of 100 ms, to take in a new working set.

## What is left

A full cache admits about four visitors a second by chance. They, their first changes and the evictions that they force are about a third of what is still copied.
