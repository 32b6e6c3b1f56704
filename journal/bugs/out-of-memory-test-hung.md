# `OutOfMemoryIT` did not finish, once

**Showed.** One run of three on 32 cores ended at the limit of 180 s, with no stack. The test took 21 s on four cores, for about 740 failed allocations
and 280 nodes that left. **The cause is not established.** Length would need a ninefold slowdown, while the jobs beside it were about half as slow again as usual.
It is not ruled out: the test now takes 30 s, and took 119 s when other tests shared its cores.

| Guess | Trial | Hangs |
|---|---|---|
| An allocation that only some timings reach | 5,195 failures, with random pauses in every thread | 0 |
| The node that left closes late, and disturbs the next | 2,258 failures, with each close put off by up to 30 ms | 0 |
| A later use of an allocation: each in the node failed only in the first step to reach it | Every allocation of every step, 2,807 in all | 0, but two wrong exceptions |
| An error while a thread serves queued calls or writes frames | About 900 such failures, beside a thread that kept taking the mutex | 0 |
| A deadlock between two agents as classes load | Starting such nodes for 130 s, two at a time | 0 |

**Fixed on the way.**

| Fault | Fix | Test |
|---|---|---|
| After a cut-short write to a list, the release encoded the half-made draft and threw `ClassCastException` | No lane encodes after a breakdown | `OutOfMemoryIT`, which now fails the allocations of drafts and of the node's API in every step |
| After a cut-short unlock of a write lock, the next `lock()` blamed the program for holding the read lock | It names the breakdown | The same |
| A thread's `Caller` was static. If a broken node left it due, the next node in that JVM never served it. That is a hang, though only tests have a second node | Each node has its own | `CallersTest` |
| The sweeper outlived its node, and kept it in memory: 281 MB of the test's 512 | It ends | `OutOfMemoryIT` |
| A test's task that threw something unserializable sent no reply, which looked like a hang | The failure is sent in words | `OutOfMemoryIT` |

A task that does not finish now fails with its node's stacks, and in this test the thread's name has the last allocation that failed.

**Since then** it has passed 25 runs in a row on three cores that other tests shared, at 420c82d2.
