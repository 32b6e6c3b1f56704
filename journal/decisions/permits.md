# Permits that end with their node

## The problem

In a trial of a booking service, a killed node kept 40 of a shared `Semaphore`'s 100 permits for good. That is right for the JDK's class,
whose permits have no owner, and useless for a waiting room.

## What was weighed

Only the last option was built; the others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Counted locks on the servers | New messages, log records and check-in rules, for one feature |
| One named lock for each permit | Finding a free one takes up to `count` probes, and no call waits for any one of many locks |
| Permits with a date, which their node renews | A save each second for each holder. A failover or a wrong clock could end a live node's permits |
| **A ledger of holders, each of which keeps a lock of its own** | The stripe frees that lock exactly when the lease ends. The lock lies in the ledger's partition, so an acquire under an ended lease cannot be saved |

Twice a second, each node probes the lock of the next holder in a ring, and goes on only past dead ones. Probing all of them would cost the square of the nodes.

An acquire is no part of its caller's batch. The node must know what it held after the ledger has forgotten it, to answer a late `release`,
and a local count cannot follow batches that are undone or in doubt. So the node's count is the truth, and each save writes all of it.

A lost permit's release could have been silent. It throws, as a lost lock's does, since the limit may have been passed.
At first it threw `LeaseExpiredException`, which everywhere else means that the work may be repeated. A retry around
`acquire`, a sale and `release` then sold twice. It now throws `PartlySavedException`.

Keeping the old class for a thread that had saved nothing since its `acquire` was ruled out: one thread may acquire, a second
sell and a third release, as in `PermitsIT`. The price is a needless look after a hold that saved nothing.

The latest count wins. Refusing another count would have made every change of the limit a full stop.

## Numbers

One run of `CoordinationTimings`, with three servers and three nodes on 3 cores of an overloaded machine:

| `acquire` and `release`, 4 permits | One thread | A second, from 24 threads |
|---|---|---|
| A shared `Semaphore` | 1.7 ms | 359 |
| `heap.permits` | 1.6 ms | 314 |
