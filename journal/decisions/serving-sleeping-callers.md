# Who makes a sleeping thread's call

## The problem

A release visited the node's mutex twice: to publish, and again after the result had woken its thread. Each node has a core and a half,
so the mutex's holder is often off its processor, and the others spin, yield and nap. Each sleep also made a new monitor, which the JVM had to
inflate. A caller wrote the socket only after a quiet millisecond, and otherwise woke the network thread, which costs more than the write.

The floor for a change is one sleep (7 µs on busy cores, 27 onto an idle one) and a fraction of a write (7 µs).

## What was built (58e31f15)

- A call that names its strand is *served*: whoever has the mutex makes its attempts, and the thread wakes only when the call is over. If the mutex is taken, the thread queues the call with one compare-and-set.
- A thread keeps its monitor for life.
- Whoever lets go of the mutex writes. With four batches in flight, writes are 0.2 ms apart.

| Not served | Why |
|---|---|
| A wait behind another local thread | The lock would be taken for a sleeping thread, and lie idle until that woke |
| A thread that is not first in its lock's queue | It always beat a first one that had to wake, and on starved cores a turn can end before that one runs, 64 times in a row. That is the likely cause, by reading, of two `ChaosIT` runs in which threads waited two minutes for a hot lock |
| A timed call | An interrupt must reach its next attempt |
| A shipped body | It is unwound by traps, on its worker |
| A virtual thread before JDK 24 | It may have to give up its carrier |

| Option | Why not |
|---|---|
| `LockSupport.park` in place of `Object.wait` | The program's permit and ours merge, so one would be lost (`unpark-is-lost.md`) |
| Hold every message while the last write is recent | A lone thread's next request would wait for the timer |
| Count unflushed batches as in flight | If all were unflushed, no frame would come to flush them |
| A sleeper for each strand | An executor's strand wakes its worker's, so wake-ups must go by thread |

## What it gained by itself

`booking` at full size on a quiet machine, three alternating runs, with interning stubbed out of both builds.

| | Before | After |
|---|---|---|
| Node CPU at 50,000 a second, µs | 191, 181, 183 | 173, 174, 179 |
| Its p99, ms | 30, 19, 21 | 17, 44, 35 |
| Closed loop, thousands a second | 76, 106, 103 | 72, 71, 77 |

So it saves about 5% of the CPU, and nothing of the tail, which the collector's pauses set.

**The closed loop got worse.** The seat step's slow mode came in one run of three before, and in all three after. It was a fault of its own, which
f8254793 fixed; why this change brought it on more often was not traced. The closed loop was not timed again with only this change taken out.
