# Reading one moment, and asking whether a lock is in use

## A snapshot that finishes under a constant writer

Options, weighed on paper:

| Option | Verdict |
|---|---|
| Run the body, and run it again if a copy that it read was invalidated | Never finishes under a constant writer |
| Keep a few seconds of every change on the active | Every batch pays, whether or not anyone takes snapshots, and a slow body still fails |
| **Keep old versions only while a moment is open** | Chosen. It costs a round trip to open, and nothing otherwise |

On the node the hard part is the lock-free read, which cannot know that its thread is in a snapshot.
A thread-local lookup on every field read would tax all programs. Instead, while a moment is open,
copies newer than it stay off the lock-free path for every thread. They cost a mutex a read until
the snapshot ends.

An empty bucket has stamp 0, which does not say since when it has been empty, so a moment never
trusts a cached one that arrived after it opened.

## `tryLock` against a greedy grant

A grant on another node does not mean that a thread holds the lock, and failing at once would be a
wrong answer. Waiting a fixed short time is wrong too, whenever the network is slower than the
guess. So the node queues as usual and sends a probe. The holder either returns the grant or says
that a thread is inside.

The first sketch answered "busy" whenever another node was ahead in the queue. But a failed
`tryLock` leaves its request queued, so after a few failures the next one would fail on a lock that
nobody holds. The probe now waits in its place, and each new holder is asked in turn.

Leaving the failed request queued was a wrong guess too. A test of read-write locks hung: one failed
`writeLock().tryLock()` kept the readers' grants recalled, so no new reader could enter on any node
until the old ones left. A node now withdraws a write request that no thread waits for, and the
stripe calls off the recalls.
