# A node's threads and its mutex

## The problem

Once the collector's pauses were short, parking, waking and the mutex were 57% of a node's CPU. One
node on 12 cores stopped at 115,000 `booking` requests a second, with its network thread 79% in
`unpark`. The checks for moments and lost updates had also taken a cached field from 1.2 ns to between 5 and 8.

All figures are from 32-core EPYC virtual machines, whose speed varied twofold from hour to hour. So
the variants in a table took turns inside one run, every half second, and each figure is the median
of 3 to 8 turns. CPU is that of the callers and the network thread. Differences under 5% are noise.

## Waking and writing

Eight nodes with 64 threads each on 12 cores, in a closed loop:

| Variant | µs a request | Switches | Writes |
|---|---|---|---|
| The network thread wakes every caller | 62.3 | 1.64 | 0.28 |
| It also finishes each release, so that the caller needs no mutex | 63.5 | 1.63 | 0.29 |
| That, and each woken thread wakes two more | 67.8 | 1.73 | 0.32 |
| That, and each wakes one more | 69.5 | 2.03 | 0.40 |
| The last, and a release that finds the mutex taken leaves its work to the holder | 72.2 | 2.04 | 0.40 |
| The second, with at most one write in 300 µs while four saves are under way | 62.0 | 1.59 | **0.19** |

- **A busy node's batch waits for the next frame**, in or out, or 1 ms. This keeps the saving in writes
  with no timer of its own. Requests, returns and answers still leave at once, since others wait for them.
- **The woken threads help to wake the rest**, from one queue. A chain would lift the large node's limit
  too, but costs small nodes 10%. With a shared queue nobody depends on a helper.
- Those two were measured only on a loaded machine, side by side with the code before. Writes fell from 0.48 to 0.43 a request,
  and one large node's network thread from 8.6 µs to 7.0. That settles nothing about throughput.
- **Wrong guess:** that the visit to the mutex after each wake-up mattered. It is one of four, but the shortest.
- Not built: a waiting caller that reads the socket itself. A frame ends several waits, so it saves one switch
  for each frame and none for each request. Netty's pipeline and TLS would have to change threads for it.

The variants that lost are commits 5e85379d and 6149b785.

An earlier prototype paced the network thread at 200 to 400 µs, raised its priority, let callers write,
and tried other spins. All stayed within 62 to 72 µs at 150,000/s.

## The mutex

One node with 256 threads on 12 cores, on a slow machine:

| A thread that finds it taken | Requests/s |
|---|---|
| Spins 200 times, yields 20 times, and joins the queue of a `ReentrantLock` | 67,000 |
| Spins 20 times, and joins the queue | 33,000 |
| Spins 200 times and joins the queue, but leaves a release to the holder | 41,000 |
| The same with 2,000 spins | 58,000 |

The queue also hung a node on JDK 25. A virtual thread in a static initializer keeps its carrier, and so does
each thread that waits for that initializer. It queued behind a thread that had been woken and had no carrier left to run on.
**So waiting threads now poll**, after the same spins and yields, and nobody is woken. Letting go is one
store. After a long wait the network thread goes first, since polling is not fair and it renews the lease.

## Reading a field

Each read found its strand through a `ThreadLocal`, worked out its moment, and looked its object up in the section's list.
Now a table by thread id gives what the earlier reads have settled, and the rest is out of line. In ns:

| | Before | Remember the last object | **Also remember the moment** |
|---|---|---|---|
| One object's fields, in a call | 6.3 | 2.7 | 2.9 |
| Ten reads of each of 16 objects | 6.9 | 4.6 | 4.0 |
| One read of each of 16, with the call's start | 11.1 | 16.0 | 9.9 |
| One object's fields, under a lock | 9.9 | 2.9 | 3.4 |
| An unshared volatile or atomic, on a node | 5.0 | 3.1 | 3.0 |

The first read of each object under a lock takes the longer path, and costs about 5 ns more than it did.
`Thread.getId` can be overridden, so the id comes from the field. In `booking` all this is worth about 1%,
probably because a session's reads wait for memory.

## Wrong guesses about the cost of the checks

In a profile of `booking`, the lease's clocks are 0.7% of the node, the list of reads 0.7%, call brackets 0.6% and the checks
for stack room under 0.1%. Finding the call site of a partly saved section is 1.2%. The compiler's
time is spread over the core, and reads of fields are under a tenth of it.

Checking the lease by the wall clock alone, while that shows the same millisecond, would halve a lone read's 50 ns.
A wall clock that is set back could then extend a lease, so it was not built.

## What is left

- **A request holds the mutex for about 6 µs on 12 cores**, which caps one node near 165,000/s. No chain of wake-ups helped it, for that reason. Publishing takes 2.6,
  the result 2.2, and the lock and first draft 0.6 each. The profile is flat, which suggests lines of memory that move between cores.
  300,000/s needs a core for each stripe or partition, with a mutex of its own.
- A cached lock takes 150 ns, of which its two checks of the lease are about 100.
- A JVM starts in 380 ms with the agent, where it took 150. Most of the rise is weaving and redefining the JDK's classes for tasks.
