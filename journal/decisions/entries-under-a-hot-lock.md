# A node keeps a busy collection's entries

## The problem

After [its baskets got lighter](light-values.md), `shop` served 22,000 to 26,000 requests a second with a quarter of its nodes' cores idle. Twice the threads served 17,000.
A seat request's median was 6 ms and its p99 over a second, so the busiest train set the rate. It gets 1.2% of all requests, so a section on it took about 3.5 ms.

A wall-clock profile of two nodes showed where seat requests sleep *while they have the train's lock*. That was 190 of their 1,500 samples, or about 1.5 ms a section:

| Under the lock, a thread waited for | Samples |
|---|---|
| The copy of the hold that it frees | 87 |
| The lock of the expiry that it cancels | 61 |
| The train's map, presumably of trains that are seldom used | 42 |

The node had made that hold, or [a grant had brought it](linked-objects.md). But the cache was full, and a hold is not read until it is freed, a second or more later. So it was evicted at the end of its probation.
Only an object of up to 64 slots adopted what it gained, and the busiest train's map has about 750.

## The design

`Adoptions` now follows a collection of up to 2,047 slots, by comparing the leaves that its two versions do not share. What such a collection loses forfeits its uses, so freed holds go first.
An adopted object also keeps what its own batch wrote in another partition, without that object's parts. That is the hold's scheduled task, which would otherwise cost the same round trip.

| Option | Why not |
|---|---|
| Collections of any length | Comparing versions of a long spliced list takes time by its length, and a log's entries would displace the cache at the rate of its writes |
| Follow the task's references too | They lead to a visitor's whole basket |
| A longer probation | All that is on probation survives each young collection |

## What it gained

`shop` at full size on 32 quiet EPYC cores, with 36 s of warm-up. Each column is one run of two phases of 8 s, and the runs followed one another. Every audit passed. The nodes compiled for 20 to 32% of the time.

| | Without | **With** | With, and 19d71c9c |
|---|---|---|---|
| Requests a second | 21,698; 21,869 | **32,377; 31,192** | 29,079; 27,791 |
| A seat request's p99, ms | 1,360; 1,524 | 618; 614 | 717; 758 |
| Node CPU, µs | 401; 357 | 323; 335 | 358; 366 |

An earlier run without it, on another such machine and with 50 s of warm-up, served 25,650 and 21,900. So the gain is between a tenth and a half. Hazelcast was not run again: it had served 24,000 to 27,000.

Commit 19d71c9c gained nothing, and was taken back. It kept more methods from being inlined, since the compilers take an eighth of a node's time. It also spared the cache's rounds a look at objects with no references, which was 3% of a profile.
A log of the compilers had no method above 7% of their time.

## What is left

**Twice the peer is still missed.** The busiest train takes 2.6 ms a section, about one save, and seat requests still have about half of the threads' time.

- Cancelling an expiry takes the task's lock, which is a round trip under the train's.
- The nodes now use 10.4 of their 12 cores. Without compilers a request takes about 285 µs, which would allow 42,000. Reading the basket and the network thread are about 30% each, seat steps a fifth and the collector 7%.
- Baskets outgrow the cache, so a request makes 0.14 fetches. The fares' read grants are evicted with them.

| Not built | Its bound |
|---|---|
| A birth in one round trip fewer | Births are 1% of requests and take 9 ms, so all of their time is 1% of the threads' |
| A lane for saves that takes new objects | Publishing and results are about 6% of the node |
| A visit in one request and one answer | Messages for locks are 2% of the node. Its 90 copies and their eviction would stay |
| Slimmer handles | About 4% of a basket's weight |

**Wrong guess:** that the node's processor time was the limit, and so that those four came first.
