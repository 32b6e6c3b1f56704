# Checking the executor, the cache, resizing and the follower

The [check of the promises](checking-the-promises.md) had no verdict on these four. An independent, model-run test had its own load and judge for them. The choice was to keep that as a second checker, or to fold its ideas into the first.
They are folded in, since the existing faults and checks then apply to them too.

- **A task's run is a call with no answer** that appends to ledgers. So the ledgers and backups judge "once" and "whole" with no new code.
- **A cache's keys move on every 3 s.** With fixed keys, one write with an unknown outcome would excuse every later miss.
- **A resize ends with every partition back home,** since the judge takes each cell to lie where it was placed. So only the resize's own kills meet a changed layout.
- **An archive's moment is judged as a backup.** The follower's reported lag gives the earliest time that it may show, and its date the latest.

Three older checks are tighter:

| Check | Before | Now |
|---|---|---|
| `watched` | Two recoveries to see a change | Also no more than three whole seconds in which every stripe served the node and no node was away |
| `fair` | Waiters 1 s and five saves apart, while no node was away | 0.5 s and five saves, unless the waiter's own node was away. One record went from 39 judged pairs to 156 |
| `backup` | No carts | A web node reads each restored heap's carts |

Each is shown by a doctored record. None has been tried on a product with a part cut out.

| Run, on five shared cores | Faults | Calls | Broken |
|---|---|---|---|
| The new loops and a few others, two stripes | 5 | 22,867 | Nothing |
| The same with web nodes, through three resizes and three followers | 6 | 102,556 | Nothing |
| The same as the first, on one stripe with TLS | 14 | 58,260 | Nothing |
| The whole load, two stripes, TLS, `PACE=400` | 1, and it ended there | 53,117 | `moment` 4, `moment-existed` 7 and `recovering` 1, all in renderings of busy cells. That fits `sealed-rendering-splits` and `repeated-rendering-is-slow` |
| That without the loop `rendering` | 6, and it ended there | 102,870 | `failover` 14, `recovering` 1, and `fair` 3, which were waits that ran out |

In the last run each writing node stalled about 60 times, for up to 4 s. Starvation is the likely cause, but there was no control on free cores. No new check broke in any run.

Not judged: how soon a run is repeated, interrupts, shutdowns, a cache's limit, a resize that is killed, and a change of address.
