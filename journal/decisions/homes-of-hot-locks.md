# A busy lock's calls stay with one node

It builds on [the line](waiting-calls.md) and [shipped bodies](shipping-real-code.md). [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/delegation/package-info.java) has the rules.

## The problem

The manual's recipe for holds served [6,044, 5,355 and 549](../measurements/hot-locks-and-two-stages.md) a second on one train, and about 1,500 while its expiries fell due. A cold holder was suspected.
A build that counted each outcome, second by second, showed a chain. It ran 4 nodes and the servers on 4 cores, where compiling is slow enough to watch.

| Seen | Why |
|---|---|
| One holder took 20 s to go from 25 to 11,000 calls a second | It alone runs the sections, so it alone compiles them |
| Once tasks fell due, all four nodes served in turn for 17 s, at 250 to 1,000 calls a second in all | Whoever took the lock for a section in place also got its calls. So every node was a cold holder, and asked for a page of its own |
| Each node's 64 workers ran in place, twice over | A node learns a task's lock from a watched run. The first 64 began together and were not watched. They also used up the count after which only one in 64 is |
| 75 bodies were sent back for an enum of OneHeap's own | A node that has only ever shipped a section has initialised none of its classes |
| Up to 78 calls a second were declined as a sole caller's | A slow holder saw one node's burst for 0.1 s |

By reading, there was one more: three pauses of 50 ms move a lock, and a holder that is compiling has those. Which of these made the run of 549 is not known.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who serves while others take the lock? | The line's *home*. It is passed the calls wherever the lock is, and queues for it like any node | Warming every node as a holder: each must compile, and each gets only its share of the calls to learn from |
| Always? | Only with 128 recent calls, and 16 more for each visit. Otherwise the way home costs more than it saves | 16 calls and 16 for each visit. See `shop` below |
| With many nodes in the queue? | The home goes next after three visits | Waiting its turn: 60 simulated nodes did 995 steps in 2 s, under their test's 1,000. With the rule they did 1,183 |
| When does the home change? | When it is at fault, which it tells by the stamp of its reply. An older node's replies all read so | At any trap: one section with I/O would keep moving it |
| How is a task's lock learnt? | One run of a class that names a hot lock goes ahead, and the others wait for up to 2 s | Offering on any hot lock that a task names: a slow task that never takes it would hold it up |
| Who runs a shipped section's task that is due soon? | Its caller, which the answer tells. The holder files it on a page that waits 2 to 3 s, in case the caller is gone | The holder's own workers: the busiest node would run all tasks, and the caller's `shutdown` would have to watch each |

A caller counts such a task's delay from the answer. By the holder's date, a `shutdown` on a node whose clock is behind would not have waited for it.

Smaller changes came with those. A crowd's holder is slow only after pauses of 0.5 s, and a sole caller needs 1 s once others have called. No lock is moved to a node in its first 30 s.
The holder keeps 0.2 s of pages in stock, uses a page that its run has without the mutex, and asks for all the locks that a run lacked in one frame.

## Measured

8 nodes on 12 of 32 cores, and servers on 8. The commits took turns, and every audit that finished passed. The later one had all of the above but the tasks that are due soon, and the lower bar for a home.

| | Before | After |
|---|---|---|
| `holds --threads 50 --seconds 5 --warm-up 18`, with expiries after 5 s | 3,002 / 7,059 / 4,604 | 6,604 / 10,846 / 14,073 |
| Its p99, ms | 553 / 116 / 230 | 246 / 94 / 97 |
| Its mean during the warm-up | 521 / 755 / 1,586 | 3,013 / 2,067 / 4,095 |
| Its worst measured second | 779 / 4,588 / 2,196 | 5,037 / 7,590 / 10,335 |
| `shop --seconds 5 --warm-up 18` | 20,493 / 22,477 | 19,229 / 16,327 |
| The p99 of its seat requests, ms | 1,237 / 1,163 | 1,532 / 1,466 |

In the first round the processors waited 142 s and 31 s for their host, and `shop` did not finish. So two runs of three reach 10,000, and none collapsed.

**`shop` got worse,** so the bar for a home was raised to 128 calls. On 4 cores its busiest train had at most 13 open calls in a sample of 50 grants, and a home at three of them under the lower bar. The raised bar was not timed on the large machine.

Each change by itself, in single runs on 4 cores with expiries. Those vary twofold.

| Change | Seconds from the first expiry until runs stopped going in place or being handed back | Nodes that served meanwhile |
|---|---|---|
| None | 17 | 4 |
| The home, and the second wave of runs watched | 11 | 1, and then another |
| And one run ahead, with the stock of pages | 5 | 1 |

The smaller changes were not timed apart, nor were the tasks that are due soon.

## The floor

The holder's one worker took about 40 µs for a call on starved cores, a third of it waiting for the node's mutex. A request with an expiry is four runs of a body, since its task is set aside once for its job's lock.
At the 4.4 µs of [`hot`](shipped-call-speed.md) for each, that would be 57,000 requests a second. On the large machine the nodes were still compiling for a third to half of the time.

## Wrong guesses

- **That tasks due within 3 s made the collapse.** That benchmark has none. They did keep a section in place, and no longer do.
- **That a home helps any lock that is visited.** `shop`'s busiest train stays about 0.2 s on each node on 4 cores. In a profile, its sections mostly waited to read holds and tickets under the lock, and each `cancel` needs its job's lock. A home changes neither.
- **That counting changes of caller would tell a crowd.** A slow holder gets each node's calls in a few long bursts.

## What is left

- **A body that stores a mutable object made before it** still stays in place. Now that an offer can be [withdrawn](../bugs/shipped-input-changes-meanwhile.md), a whole copy could travel, and the holder could share that.
  But the caller's instance must become the shared one before any thread of its node reads the new reference, and stay unshared if the body stores nothing. That needs a handle which is reserved for an instance, and makes readers wait for the answer.
- A due task's lock could come with its call, which would spare a trap and a round trip.
- A holder waits for a missing copy with the lock held, one call after another. It could ask for all of a run's at once.
- A class with a static initialiser that only a rare path uses still moves the home once.
- Several runs under way across stripes, and a faster worker for `hot`, were not attempted.
