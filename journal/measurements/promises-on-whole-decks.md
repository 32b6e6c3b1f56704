# The promises, on whole decks

[The check](../../verification/promises/README.md) played every fault of both decks on bf188757a: 82 on one stripe with TLS, and 93 on four.
In no judged run was a saved change lost or doubled, no lock had two holders, and no read was wrong. **Three of the four halves broke a check.**

## Runs

Each had eight cores, which were about 85% busy in the three halves that were looked at, and JDK 17. `WITHOUT=rendering` leaves out only the rendering of busy cells. No run was repeated.

| Stripes | Options | Seed | Faults | Calls | Broken |
|---|---|---|---|---|---|
| 1 | `TLS=1 HALF=1 PACE=700 WITHOUT=rendering` | 249002240 | All 41 | 541,530 | **`trylock` 2, `web-served` 1.** It ended as inconclusive, and was judged afterwards |
| 1 | The same with `HALF=2`, and JDK 25 on the odd nodes | 1160455685 | All 41 | 457,895 | None |
| 1 | `PACE=700`, the resizes, with all loops | 756169197 | All 4 | 161,084 | None |
| 4 | `HALF=1 PACE=2000 WITHOUT=rendering` | 1211370404 | 40 of 47 | 774,365 | **`recovering` 1** |
| 4 | The same with `HALF=2` | 152226378 | 39 of 46 | 754,548 | **`recovering` 1** |
| 4 | The same load, with faults from the ends of both halves | 1061242723 | 16 | 321,045 | None |
| 4 | Likewise | 1892369100 | 6 | 194,260 | None |
| 4 | The control below, whose ledgers forget their pages | 152226378 | 23 of 46 | | Cannot be judged |
| 4 | `PACE=2000`, with all loops, on shared cores | 889133070 | `freeze-node-45s`, and stopped in `kill-every-active` | | Not judged |

The halves on four stripes ran out of time. The two short runs played the 14 faults that they left, so those met young heaps only:

- `stop-active`, `wipe-active`, `deposed-active`, `active-loses-nodes`, `missed-changes-and-failover`
- `flipped-identity`, `lost-log`, `freeze-node-mid-batch`, `freeze-web-node-mid-batch`
- `backup-and-switchover`, `follow-failover`, `kill-follower`, `resize`, `grow-and-kill-active`

| Reached in the halves | One stripe | Four |
|---|---|---|
| Locks that passed on early | 57,678 | 37,488 |
| Nodes that expired since they had used a lost batch | 1 | 2 |
| Sections of the moving locks that saw another node's lost batch | 0 | 0 |
| Locks granted before all nodes had checked in | 7,326 | 2,010 |
| Nodes that named their copies after a welcome | 593 | 1,161 |
| Shipped atomic bodies, among the quarter that log | 3,136 and 169 | 5,761 and 5,492 |
| Delegated calls that began behind a full window | 11,001 | 25,958 |
| Times that a back took its own thread | 215 | 1,453 |
| Snapshots that were loaded | 67 | 59 |

Why the half with JDK 25 shipped so few bodies was not looked into.
The load is too light and too small for a busy active's later hand-back, spaced frames, the bound on a replay, and a snapshot's memory that several threads prepare. Nothing counts claims that are indexed late.

## The violations

**`recovering`.** After `flipped-log-end` one thread was served in 67 s, and after `flipped-snapshot` in 72 s, where 60 s are allowed. Both times it was the wide call of the node with a cache of 300 KB. The next section has the cause.

**`trylock`.** Two tries failed 0.6 s before another node was killed, and the record shows no holder. **Probably the killed node held the lock, which is not proved.**
A hold is recorded only as it ends. That node's thread ended a step 12 ms before the first try, and never another, and two thirds of its steps began within 2 ms of the last.
No other node got the lock until it had expired. The check was left as it is. To tell, the load must also record where a hold begins.

**`web-served`** was the check's fault. A follower's moment fell into the 33 ms of a request that opened a cart. A new session is saved ahead of its attributes, so the restored heap had it empty, and the audit threw.
That heap was started again: of its 186 carts, only that request's was empty. The audit now takes an empty session for no cart.
With those carts in the record, `followed` was kept in 17,110 cases. With one confirmed cart taken out, it was broken, as it must be. That run never restored its second moment, nor waited for the emptied heap to be freed.

## Why four stripes slow down

The record now names the thread that each recovery waited for. Of 31 recoveries of over 20 s in the halves' first 20 minutes, 29 waited for the node with a cache of 300 KB, and 18 for its call that reads 18 cells.
A fetch brings [up to 128 objects](../bugs/unread-neighbours-slow-small-cache.md) that the wanted one leads to. A cell leads to all old pages of its ledger, which no request reads.

The control had the second half's seed, and one change: a page does not refer to the one before it.

| On that node | Minutes 0 to 2 | 6 to 8 | 12 to 14 | The control, 0 to 2 | 6 to 8 |
|---|---|---|---|---|---|
| Bytes received for each fetch | 2,847 | 4,951 | 5,859 | 2,397 | 2,926 |
| Evictions for each fetch | 10 | 18 | 23 | 8 | 9 |
| A bystander's write, median | 57 ms | 177 ms | 297 ms | 68 ms | 52 ms |
| The wide call, median | 1.6 s | 7.8 s | 15 s | 2.3 s | 2.0 s |

The 20th to 23rd faults took 33, 25, 41 and 37 s to recover from, and in the control 11, 5, 7 and 9 s. It is one run, beside other load than the half had.
On a node with a large cache the wide call took 0.1 to 0.5 s throughout. On one stripe the evictions grew too, but the call stayed under 2 s where it was measured. Why four stripes suffer more is not known.

A move waits for older calls, so this probably also explains the slow resizes: 4 to 7 minutes on four stripes, and about half a minute on one.

## Other checks of the same product code

| Check | Result |
|---|---|
| A second, separate checker: 420 s on two to four stripes, with resizes, a follower and restores | 138,147 calls and 61 faults. Every promise was kept. The slowest call took 32 s, through seven faults |
| The same checker through a rolling upgrade from the jars of 034860e4, then level 3 and three kills | 120,144 calls. Every promise was kept, and old backups restored whole |
| The simulator, 2,500 fresh seeds on one stripe and 2,500 on two to four | None failed |
