# Parking a thread without taking its permit

## The problem

A thread slept in `Object.wait` while it waited for the heap, because `LockSupport.park` had once used up the program's own permit
([unpark-is-lost](../bugs/unpark-is-lost.md)). A virtual thread is woken from `Object.wait` by way of the JDK's unblocker thread, so each wake-up
takes two hand-overs. On JDK 25, virtual threads served `booking` no faster than platform threads.

A trial patch that simply parked, and lost permits, gave the upper bounds. Its variants took turns within one run.

| µs of node CPU saved for each request | Three small nodes, busy machine | Full size, quiet machine |
|---|---|---|
| Platform threads | 1.5 ±0.7 | 0.4 ±0.3 |
| Virtual threads | 13.3 ±0.8 | 7.3 ±0.7 |

## The design

A thread has one permit. If the program's unpark and the node's arrive together, the sleeper cannot tell that there were two. So the agent
reports each unpark of a virtual thread, before and after it, and `VirtualSleep` gives the permit back if the program had one.

| The program's unpark | How the sleeper knows |
|---|---|
| Ended before the sleep | It reads the thread's `parkPermit` field |
| Begins during it | The hook finds the sleep as the thread's blocker, and marks it |
| Is under way as it begins | A counter for the thread's id is not zero. That one sleep uses `Object.wait` |

A race can leave a permit that the program did not give, which Java allows. None can lose one.

| Option | Why not |
|---|---|
| One hook, before the unpark or after it | An unparker that is preempted between the hook and the unpark can miss a whole sleep. So can one with both hooks and no counter |
| Unpark the thread after every wait | A loop that paces its saves with `parkNanos` would never sleep |
| Move the thread from parked to runnable ourselves | It needs no hook, but relies on the numbers of `VirtualThread`'s states, and on its timers |
| Platform threads too | Their permit is native, and cannot be read. A copy of it would need hooks in every `park` and `unpark` of the JVM, for 0.4 µs |
| Virtual threads before JDK 24 | Inside a monitor they keep their carrier either way, and only `Object.wait` has the JDK add a spare one |

`VirtualThreadsIT.aSaveLeavesTheThreadsPermitToPark` unparks at every point of a save, and fails if the hook marks nothing. It is unlikely to hit the third row's window.

## What it gained by itself

`booking` on JDK 25, on a quiet machine: 4 nodes of 64 virtual threads on 6 cores, and 50,000 sessions. The two ways took turns every 250 ms. Each cell has three runs.
A request makes about 0.6 batches.

| | `Object.wait` | Parked |
|---|---|---|
| Closed loop: thousands of batches a second | 46, 52, 49 | 50, 58, 56 |
| Its node CPU for a batch, µs | 109, 99, 107 | 95, 85, 92 |
| 50,000 requests a second: node CPU for a batch, µs | 177, 175, 174 | 171, 170, 167 |
| There: from a result until its thread runs, ms | 0.74, 0.51, 0.39 | 0.37, 0.26, 0.20 |

So it saves about 9 µs a request on full cores. A second cluster ran platform threads at the same time, on as many other cores, and the two swapped cores at each run.
It saved 46, 54 and 52 thousand batches a second in its closed loop, at 108, 101 and 105 µs. **Virtual threads now serve 7 to 9% more than platform threads,** where they served 0 to 6% less.
