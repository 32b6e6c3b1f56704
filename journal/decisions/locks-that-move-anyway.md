# A lock that moves anyway ships no inner sections

## The problem

`shop` served about 27,000 requests a second, and its longest took 2 s. Half of its seat steps can be shipped, and half cannot. Its busiest train served about 300 sections a second,
though a lock whose sections *all* stay in place serves thousands. So we suspected the mixture.

A build timed that lock, and switched between three policies every 4 s within one run. That was on 32 EPYC cores with 8 nodes on 12, after 40 s of warm-up. The host was busy: the processors waited 376 s for it.

| In 12 s of each | As before | No shipping | The rule below, and the lazy claim |
|---|---|---|---|
| Turns of the lock on a node | 161 | 771 | 901 |
| Its time on nodes, ms | 11,165 | 8,759 | 7,140 |
| Of that, serving calls | 9,180 | 943 | 280 |
| Sections in place, and their ms | 1,461; 1,310 | 3,584; 5,935 | 3,640; 4,950 |
| All requests a second, mean of 9 single seconds | 23,100 | 23,600 | 26,800 |

Each node that fetched the lock was also passed the waiting calls, and **served them for 59 ms while all other nodes queued**. The lock has too few calls for [a home](homes-of-hot-locks.md), so every holder is cold.
In a count on 4 cores, 653 starts of a body waited for 178 copies, one after another: the hold, the ticket and the basket's list. Another 189 were set aside for the lock of the job that they cancel.
In place, a node mostly has all of those, since it made them.

The middle column follows the first, and so still cancelled jobs that other nodes had filed: 1,012 waits under a train's lock. That probably explains its rate.

## The rule

A node scores each lock: 3 up for a section whose offers keep failing, and 1 down for any other. Above 96 of 127 it ships no section on that lock *from inside another lock*. Only speed rests on this, and no message changes.

| Question | Choice | Rejected |
|---|---|---|
| All sections? | Only those under an outer lock, whose data is on the caller | All. `hot --in-place 25`, which has no outer lock, served 17,700 to 21,400 a second with shipping once warm, and 11,300 to 12,300 without. A holder serves its calls in 2.8 ms |
| From what share? | A quarter. It was not tuned: only a half was run | Any share: `hot --in-place 1` serves about 40,000 with shipping |
| Who decides? | Each node, for its own sections | The stripe, which cannot tell why a node asks for a lock |

A second change came with it. The claim of a new object's lock now leaves with the next frame. `schedule` in a body makes one, and wrote to the socket under the train's lock. That was 0.1% of a node's profile, and was not timed apart.

## What it gained

One build with a switch, on 32 EPYC cores: `shop --rate 0,10000 --seconds 7 --warm-up 22 --server-cpus 0-7 --node-cpus 8-19`. The two took turns, twice, and every audit passed.
The processors waited 326 s for their host in the first round, and 0.4 s in the second. The switch also turned on the claim of jobs that is described below.

| | Without | With |
|---|---|---|
| Closed loop, a second | 16,280 / 29,483 | 21,558 / **35,770** |
| Its longest request, ms | 2,032 / 2,490 | 1,368 / **680** |
| The p99 of its seat requests, ms | 860 / 672 | 463 / 239 |
| The p50 of all its requests, ms | 5.8 / 2.7 | 5.9 / 3.7 |
| Its smallest node share | 0.94 / 0.95 | 0.77 / 0.84 |
| Its node CPU, µs | 608 / 347 | 545 / 318 |
| Its nodes' compiling, % of the time | 67 / 39 | 90 / 56 |
| p99 at 10,000 a second, ms | 72.7 / 9.0 | 42.5 / 9.2 |

The nodes' 12 cores are now full, which is probably why the median and the shares got worse. Hazelcast was not run again. [It had served](../measurements/early-hand-offs-and-known-grants.md) 26,000 to 29,000.
The phase at 10,000 came after the closed loop, so it is warmer than in earlier figures, with or without the rule.

## What lost

A holder could claim the lock of each job that it files, so that a cancel or the due run is never set aside. Commit 1c3b2bd3 did, and was taken back. These are `holds --threads 50 --seconds 5 --warm-up 16`, in the same set of runs.

| | Without | With |
|---|---|---|
| Expiries after 5 s, requests a second | 8,350 / 13,146 | 7,906 / 13,091 |
| Their hand-offs a second | 9,809 / 7,096 | 458 / 922 |
| No expiry, one run each | 20,053 | 13,625 |

The hand-offs went, and the rate did not rise. So **the job's lock is not what slows `holds` while expiries fall due.** In the last row the processors waited 23 s for their host, so that loss may be overstated.

## The profile, and the floor

**Twice the peer is still missed,** at about 1.3 times. This profile is of two nodes with 12,500 baskets each, on 4 busy cores, about 80 s into the load and before the rule.

| A node's processor time | % |
|---|---|
| The compilers | 24 |
| Reading the basket | 18 |
| The network thread, of which a quarter evicts | 19 |
| Seat steps, on callers and holders | 12 |
| Other changes, with their releases and sleeps | 9 |
| Fares, births and deaths | 5 |
| The collector | 3 |
| The rest | 10 |

No method has over 3%. The optimising compiler made 5.3 MB from 2,548 methods, none above 2% of that, and 38% of it was for a method's second or later time.
Without that share for compiling, a request would take about 240 µs, and 12 cores would serve 50,000. Twice the peer needs about 220 µs, so changes to locks alone will not reach it.

In the timed run, a section on the busiest train took 1.4 ms in place. Over all busy trains, threads that held one waited 6.3 s for the node's mutex, and 2.1 s for the copies of a seat or a hold.
A hold visits the mutex four to six times under the train's lock, and a wait for it took 1.7 ms, presumably because its holder had lost its processor.

| Not built | What it would spare |
|---|---|
| Read a final field under an unshared monitor with no mutex | Two of those visits |
| Begin and end an atomic body, and keep its inner locks, with no mutex | Four |
| Set a body aside when it lacks a copy | The holder's serial waits. With every hold shippable, 1,783 starts waited for only 167 copies |
| Count the sections that have no twin, or that a thread may not offer | The same trouble on locks that those move. The rule does not see them |

**Wrong guesses:** that `Job.cancel` or a walk of the stack under the lock set the rate. The walk is under 0.1% of the profile, and a cancel seldom waits once its job was filed in place.
