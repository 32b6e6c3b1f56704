# The customer's size, on many machines

## The questions

One machine of 32 cores cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets. So these need many machines.

1. Do 200 nodes hold 150,000 acquisitions a second of `day` over 3 million sessions, with TLS, for 10 minutes? On how many stripes, and what limits them?
2. How does that compare with the skeleton of the design, and with Hazelcast, on the same machines?
3. What do callers see at that load when an active loses power, is cut off or has a slow disk, when an empty mirror catches up, and when a machine of nodes is lost?
4. What do `hot` and `fanout` do with 200 nodes, and a failover with 1,000?

The smallest cluster for that has 20 machines for the nodes, by their memory, and 12 for the servers, by their disks. All have 8 cores.
It was borrowed five times: to find what limits it, to try fixes, and for the final code, which had 25 machines for nodes.
[earlier-benchmarks.md](earlier-benchmarks.md#91740197-on-many-machines) has that last run.

## What limited it

Each row is one run of `day` with 200 nodes of 32 threads and TLS. The sets of machines differ a lot, so small differences between sets mean nothing.
The first three runs passed their audits. The others were ended before theirs, and had temporary counters at each hot lock's holder and stripe.

| Code | Set | Stripes, sessions | Served of 136,500 a second | Closed loop |
|---|---|---|---|---|
| e3605d11 | A | 4, 3 million | 54,000 | 46,000 |
| With the first fixes for [hot locks](../decisions/hot-locks.md), calm objects and [reading ahead](../decisions/reading-ahead.md) | B | 4, 400,000 | 134,000 | 135,000, decaying to 69,000 |
| The same | B | 8, 3 million | 89,000 | 85,000 |
| With a longer turn for each holder | C | 8, 200,000 | Decaying to 40,000 | Decaying to 79,000 |
| With a lock moved to one caller at a time | C | 8, 200,000 | About 120,000 | About 110,000 |
| With more patience in the resolver | C | 4, 200,000 | About 90,000 | Not run |
| With a first guess at the refusals below | C | 4, 200,000 | Decaying to 83,000 | About 135,000 |
| With ff4cfcef and f1ce1833 | D | 4, 200,000 | About 110,000, steady | About 100,000, steady |

No processor was full. In the first run an active's thread was 42% busy, and the nodes' machines about half. Half of all threads waited for a shipped seat section.
The gains of the second row's three changes were not measured apart. Calm objects cut the waits for a stripe from about 1 a request to 0.1.

**The hottest seat map collapsed.** It needs 1,650 sections a second, and a steady holder served that. But once many nodes had queued for its lock, it visited each in turn.
Each new holder ran cold code, at 0.5 to 1.5 ms a call against 0.1, and most calls grew stale while they waited for it.

**One call started that.** Its caller had taken a session's lock behind an unsaved batch, and reported a read from before that batch. So the stripe refused every run that carried it.
After two refusals, all the hundreds of other callers in those runs took the lock themselves. The refusals went from 372 and 498 in a run to none with ff4cfcef,
and the lock then stayed with one holder throughout. The slowest call fell from 17 s to under 2 in the closed loop.

## Wrong guesses

- That the active's thread was full. `top` showed its whole process against the main thread.
- That the resolver aborted the failed runs. Logging each refusal's reason showed only conflicts.
- That a held lock could excuse every change until the section's first call. The rule was off in just the case that mattered.
- Hazelcast's first run threw on 94% of its requests. Its members were listed by name, and evidently formed no single cluster. Listed by number, they did.

## Left

- Two stripes were not tried at full size, for lack of disk, and four not on the final code.
- A hand-over costs a stall of 1.3 to 2 s at this size, which is far more than the delay of 10 ms that set off two of them. The rule should weigh that.
- After a partition the rate stayed at three quarters of the load for 22 s. A hot lock that kept moving would fit, but that run had no counters.
- Two or three garbage cycles ended in the first ten minutes at the peak. A longer run must show whether memory levels.
