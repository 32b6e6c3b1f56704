# Seeing a heap without slowing it

## The problem

`status` gave a server's role and totals. Nothing could say why a request hung: the stripe knows
which node has a grant, but only that node knows whether a thread is using it. And one thread
serves a whole stripe at 3 to 5 µs a batch, so whatever watches must stay off that thread.

## Where the work runs

| Option | Verdict |
|---|---|
| HTTP handlers that post tasks to the core thread and decode objects there | Not built. An exception on that thread halts the server, and decoding depends on what programs stored |
| Everything as an operator's client, the HTTP port included | Chosen. The core answers small questions and sends objects as stored. The console, the probes and the commands share one client, and one set of TLS rules |

So liveness tests the real port and the real thread. Metrics are Prometheus's own snapshots and text
writer, without its registry: the core already has plain counters, and atomic ones would only cost more.

## What the active counts

- **Save times, by the pass.** Two clock reads for each batch would be about 1% of the core thread,
  by estimate. Timing one batch at a time would hide a stall, as one slow sample. So each pass notes
  its last stamp, its count and the time, and all its batches get that pass's time.
- **Hot locks, only among grants that queued.** The nodes' table uses a majority vote, whose counts
  fall with every cold lock that shares a place. That is enough to pick a suspect, but not to print a
  rate. The active's table drops its colder half when full. `MetersTest` gets exactly 1,000 for one
  lock among 100,000 cold ones.

## Finding holders

| Option | Cost |
|---|---|
| Walk every grant on the node when asked | Nothing until then, but a node of the booking job has 34,000 grants, walked under its mutex |
| Register every strand when it is made | Many are made for one call |
| List a strand when it first asks for a lock, and drop idle ones on the tick | Chosen: one test for each acquisition, and the tick's time as the hold's date |

Stacks are taken on a thread of their own. On JDK 17 each needs a safepoint, and on the network
thread a few hundred could delay a lease's renewal.

## Deadlocks

Nodes report at different instants, so a cycle in the reports may never have existed. The first plan
was to ask twice and keep the edges in both. One round is enough: a wait that is older than the
spread of the reports had begun before any of them, and a waiting thread takes and releases nothing.

A reader can be stuck with no writer holding the lock, behind a writer that queued first. That is an
edge too, or a deadlock on read-write locks would go unseen.

The active keeps no timer for a question. It passes on each report as it comes, and the command
stops waiting, so a frozen node costs nothing.

## What it costs

`oneheap bench roaming --plain --sessions 20000 --nodes 4` is the worst case, since nearly every
request queues for a lock. One run of 24 s, its start included, on a shared 32-core machine, was
sampled every 2 ms with async-profiler. It reached 36,000 hand-offs a second.

| Where | Samples in the new code |
|---|---|
| The active's core thread | 39 of 3,055, or 1.3% |
| The four nodes, in OneHeap's frames | 16 of 14,331, or 0.1% |

With 10,000 virtual threads waiting on one node, `locks` took 2.3 s, its JVM's start included.

## What it found first

On its first run under load, `locks` showed one thread on each of three nodes that had waited 16 to
21 s for a lock that was granted to its node and held by nobody. That looked like a fault in the
new bookkeeping. It was a lost wake-up in the node.

A run with explicit locks showed a wrong answer of the command's own: a `ReentrantLock` keeps its lock in a
part with another id, so asking by the object showed no holder. It now follows that part.

## Left out

- Nodes have no timers for waits, holds or commits. Each would put two clock reads on every lock.
- The console shows no advice and no objects, so an open page asks nothing of the nodes.
