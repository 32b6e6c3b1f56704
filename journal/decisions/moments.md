# Keeping old versions for moments

## The problem

`return free + sold` showed half of a batch, since each field read took the latest copy. So did
`toString`, Jackson and Gson. Only `heap.snapshot` read one state, at a round trip to open, and a
failover lost it. A moment for every call has to open with no message, mutex or allocation.

So a moment is only a stamp: the latest up to which the node has had every invalidation. Each copy
has the stamp of its last change, and suits a moment that is no earlier. The question is where a
reader gets an object that has changed since. [one-moment-calls.md](one-moment-calls.md) covers
which code counts as one call.

## Where old versions live

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Run the call again when it meets a newer copy | A call may have side effects, and never ends under a steady writer |
| A chain of versions in each handle | Each change keeps a young object alive from an old one, which is what makes a node's collections slow. It also has nothing for an object that was not cached |
| The active keeps versions while it knows of an open moment, as it did for snapshots | Opening must tell it, and a new active knows nothing |
| **Every server keeps the bytes that recent batches replaced** | Chosen. A node keeps no old versions in case they are wanted |

The servers' notes go in one ring, off the Java heap. Each points to the last with the same hash,
so a change makes no Java object, and forgetting takes no work. Mirrors apply the same batches and
so have the same ring. The ring is bounded by bytes, not by time: 128 MiB holds 5 s at up to 25 MiB
of notes a second.

This also suits storing numbers in place in a cached copy. A reader loads the value and then the
handle's stamp, so a writer in place need only raise that stamp first. Two things would then have to
go: an unfollowed copy that serves an earlier moment must not be patched beneath it, and a version
that a reader already holds must be rechecked after each load.

## Snapshots keep their own versions

The ring alone was a step back for `heap.snapshot`. It notes every change, so a 1 MB string that is rewritten 50 times a second
fills it in 3 s. And garbage waits only 5 s for a moment that asks nothing. A 15 s body that ran once at 54028c1 started
again in both cases.

A snapshot opens with a message anyway. So the active again keeps the first replaced version of each object for it, and the
collector marks from those. Holding the ring back instead would have made room depend on how often objects change. The ring
still carries a snapshot through a failover.

## Most moments never ask

Asking costs a round trip, and a call that fetches a cold object nearly always gets one that is newer
than its stamp. So a moment records what it has shown, as one bit of 64 for each object. The node
keeps the ids of its last 4,096 invalidations in two arrays. If none of the shown objects has
changed, the moment moves on to the latest stamp. A false match costs one round trip.

A thread that takes a lock behind its node's unsaved batch reads that batch over its moment. When
the batch is saved its stamp is later than the moment, and it would vanish. `Inheritance` keeps
such changes for just those threads.

## The lease

A resumed node served its old cache until its timer ran: 8 of 8 threads read a stale value. Now each
moment, and each unlocked read outside one, checks the lease. Linux's monotonic clock stands still
while a machine is suspended, so the check also reads the wall clock, and takes any forward jump off
the lease. A jump can only cause a stall until the next renewal.

On a busy machine a field read inside a call went from 2.6 to 4.2 ns, for finding the thread's
moment. A lone read takes 49 ns, nearly all in the two clocks. A time that a ticking thread
publishes would be cheaper, but that thread is paused too.

## What failed

- A call whose moment was lost first went on silently in a new one. That is a torn read, so it throws.
- A reconnecting node settled its own batches before it knew the new stamp, and a dependent's moment
  would have dropped them. The welcome now carries the stamp.
- Old versions refer to objects that are garbage by now. The collector first waited 5 s before it
  asked the nodes what they hold. Garbage takes several cycles to leave their caches, and a 24 MiB
  store freed nothing in 11 s. It now waits only before it condemns, and not when room is short.
- With the check of the lease cut out, random runs needed 502 seeds to notice. With the wall clock cut
  out they had not noticed after 35 s. Scripted scenarios guard both.

In 2,500 seeds the servers sent 56,840 old versions and said 113 times that a moment was lost.
