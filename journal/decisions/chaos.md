# Checking the promises on real processes

## The problem

The simulator runs the cores, but not the agent, the threads, the sockets or the disks, and it was
written with the cores in view. The chaos checker was designed from the requirements and the public
API. The server's sources were first read after it had run, to switch safeguards off.

## The design

A general linearizability search was not tried: a minute of load is some 200,000 calls. Instead
every write appends its call's id to a ledger and stores that id in a field, an array, a new object
and a map. The final heap then gives the order, each read names its writer, and every check is one
pass. All processes share the machine's monotonic clock.

After each fault the run waits until every thread has been served twice. So an exception is excused
only inside a fault that kept its node from the stripe, with no grace period. The cost is that
faults do not overlap, which is why the storm was added.

## Runs

The runs shared 8 cores of a busy machine, up to three at a time; seeds 31-33 had two cores.

| Load | Seeds | Faults | Calls | Result |
|---|---|---|---|---|
| First version | 11-13, 21-23, 31-33 | 109 | 3,585,940 | Nothing broken |
| With large batches, long freezes and the storm | 41-44, 61-64 | 148 | 4,972,250 | Nothing broken |
| Storms only | 51-54 | 51 | 2,299,521 | Nothing broken |
| With `snapshot` and `atomically` | 71-74 | 70 | 1,440,535 | `truthful` broken with 72 and 73 |

## What it found

**`atomically` denied a saved batch.** It released its locks one by one. The first release published
and was acknowledged; the second found the lease expired, and threw an exception that says to repeat
the work. A caller who did so would pay twice. Freezing a node between its batch and the
acknowledgement reproduces it.

**A thawed node served old copies.** The first check of unlocked reads allowed one lease, and passed.
It was blind: freezes lasted at most 6 s, and nobody could change the watched account for the first
3 s. With freezes of up to 9 s, it saw reads that were 4.9 s behind, for up to 12 ms after the thaw.
Such a read consults no clock, on purpose, and the requirements allow it to be stale. So the bound
was restated to leave out the reader's own pauses, and the check with it. Reads under a lock get no
such allowance, and needed none.

**A wrong guess.** An oversized array was expected to fail its batch. It is refused earlier, where it
is stored, and the test now demands that.

## The four switches

Each safeguard was cut out of a scratch copy, and chaos was run with the whole deck: first with
seed 1, then with seed 7 and the final load. None needed a stronger load or a chosen fault.

| Switched off | How | Broken with seed 1 | Broken with seed 7 |
|---|---|---|---|
| Deduplication | A resent batch is applied again | `once`, `whole`, `fresh`, `exclusive`; first minute | The same; first minute |
| Fencing | An expired node's resent batches are accepted | `whole`, `fresh`, `exclusive`, `entries`; first minute | `whole`, `fresh`, `exclusive`; second minute |
| The wait for a mirror | Saved means forced on the active | `saved`, `quiet`, `recovering`; second minute | Those, `clean` and `entries`; first fault |
| The wait for missing nodes | A new active lends any lock at once | `whole`, `fresh`, `exclusive`, `fenced`; second minute | Those and `entries`; first minute |

Three of the eight runs needed a second minute, so one default run is not enough to clear a change
to failover. Use `--seconds 180`.

## One mistake, three times

A call that holds two locks saves its batch with the first release. If the lease is lost before the
second, that one throws, and the caller repeats work that was saved. Chaos found this in
`atomically` (seeds 72 and 73). A separate checker then found it in a read-write lock's writer, which
holds a gate as well. Reading the code showed it again for a monitor that was shared while held. All
three now release the spent lock through one call that cannot throw.

## Other locks, waits, queues and garbage

Explicit, named and read-write locks, a volatile field and an atomic reference each guard one more
ledger, so the old checks judge them. The rest needed new evidence.

- **Waits.** Any later signal would hide a lost one. So each waiter has its own bell, which is rung
  once for each request, and a wait that lasts its whole minute is a violation.
- **Queues and garbage.** A taken parcel is held by its node alone. It is opened seconds later, and
  its contents lie behind a map, so that they were not fetched with it.

Each cut below was run in a scratch copy with seed 1, and only connection resets as faults.

| Cut | Broken |
|---|---|
| A read lock takes nothing | `fresh`, `exclusive` |
| A named lock differs by node | `saved`, `whole`, `fresh`, `clean`, `exclusive`, `fenced` |
| Volatile and atomic reads take no guard | `fresh` |
| 2% of signals are dropped | `woken` |
| 1% of takes leave the element in the queue | `queued` |
| A snapshot reads the present | `whole`, `fresh` |
| `atomically` keeps the writes of a body that throws | `truthful` |
| Reports mark nothing | `intact`, `quiet` |
| No cycle starts | `freed` |

With nothing cut, three minutes of the whole deck with seed 11 broke nothing in 31 faults.
`LongAdder`, latches and semaphores are not in the load.

## Moments, wrong locks and overflows

Three kinds of wrong answer had passed every run, because the load never tried them. It now reads a group of
accounts twice in one call, increments a counter under a lock that only its own node takes, and overflows its
stack inside sections. Explicit locks are read from their fields again for `unlock`.

The checks were run before the fixes, to see them fail. In 15 s, `moment` was broken in 6,379 of 108,808 cases, and
`counted` in 588 of 1,893. Unlocked reads now check the lease, so `recent` no longer excuses a reader's own pauses.

## Several stripes

An object goes to the stripe of whatever first holds it, so the bank would have lain on one stripe and tested
nothing. Its accounts are now made by one root on each stripe. A node dials the addresses that servers advertise, which
would have passed by its proxies. So servers advertise a name, and each node's hosts file leads that to its own.

A stripe's outage lasts until the threads that need only the others have been served, or for 12 s more. The
record then decides `spared`, so a slow machine does not break it.

The first runs on four stripes found these. The last two came from a separate black-box program.

| Found | Cause | Fix |
|---|---|---|
| 7 of 8 readers of one moment hung, with no fault | A moment was pinned at a stamp that suited the copy, and nothing tried it again | Try again |
| `clean` was broken once in 965,385 reads | A read that an old version had served still got its fetch's answer, and the next read took that for another object | An answer names its object |
| A stream over a concurrent map missed a put that had returned: 20 times of 20, and never on one stripe | It scanned as of the stamps that its node had heard | It first asks every stripe for its stamp, at one more round trip |
| With stripe 0 down, all 16 threads that made objects stalled | Stripe 0 had the only counter of ids | A counter on each stripe |

The counters' ranges are apart, since a restore may give a partition to another stripe. That makes the ids of every stripe but
the first 2 to 4 bytes longer on the wire. Larger blocks of ids would only have put the stall off.

With the first three fixes, seed 2 broke nothing in 23 faults and 1.15 million calls. 81,000 saved transfers spanned stripes.
