# Known grants: the log lists who may hold each lock

This builds rules 7 to 9 of [held-records.md](held-records.md). [The Javadoc](../../server/stripe/src/main/java/io/oneheap/stripe/listing/package-info.java) has the result.

## The problem

At 034860e4 a new active knew no grant. So every free lock, speculation and new key of a map waited until the last node had checked in.
In a traced run with 200 nodes a mirror served after 0.1 s, half of the nodes were welcomed after 1.15 s, and free locks came after 2.1 s.
One paused or dead node made that a whole lease. Moves had the same wait. Smaller check-ins did not help, since the slowest node set the time.

The cure must put no save into a hand-off. `booking` has 0.29 grants a request, and one stripe of eight had 410,000 write and 750,000 read grants out.

## Coarse reservations do not pay

The first idea was to list a node for a hash class of locks, so that most grants need no record. A visitor asks for a lock that nobody could foresee.
So **the share of such grants that a reservation makes free is also the share of all locks that its node holds up.**
With 5,800 grants a node and *m* classes, both are 1 − e^(−5,800/*m*). This table is worked out, not measured.

| Classes | New grants that need no record | Free locks usable with 1 node missing | With 20 | With 100 |
|---|---|---|---|---|
| 1,024, the partitions | 99.7% | 0.3% | 0 | 0 |
| 2¹⁴ | 30% | 70% | 0.1% | 0 |
| 2¹⁶ | 8.5% | 92% | 17% | 0 |
| 2²⁰ | 0.6% | 99.4% | 90% | 58% |
| An entry for each lock | 0 | All | All | All |

A sparse bitmap is also no smaller than a set of ids. So entries are exact, and reservations are used only where the next holder is known.

| Reservation | Verdict |
|---|---|
| List a node as it joins the queue | Built. The mirror's round trip runs beside the recall's, so a visit waits for the longer of the two |
| Strike it off 0.5 to 1 s after its last use | Built. A lender, and the members of a hot lock's queue, write nothing: 2 records in 30 hand-offs between two nodes, and none after those |
| Never strike it off | A lock that has a writer would not mind. But a seat map that is speculated on is free, and would wait for every node that ever had it. The list would also grow by 14,000 entries a second |
| List a creator for its block of ids | That block holds all the sessions that it ever made, wherever they are now. Its claim is logged ahead of its batch instead, with no wait |
| Let everyone read any bucket | Look-ups would be free, but every `put` would wait for the slowest node, as before |
| A *blanket* for one node and one kind of lock, while it takes over 250 free ones a second | Built. It bounds what a cold node or a loader loses to 128 waits in half a second. A few busy nodes thus keep their speed, and many lightly loaded ones their isolation |
| Send the grant at once, and hold back only its release | One server's death could then put two threads inside a lock |

The thresholds and the period were not tuned.

## Who tells the mirrors

Both ways were built. In the second, e46dda993, a node tells both mirrors as it asks for a lock, uses the grant once one has answered, and strikes it off a second after its return.
It goes as far as the cost: no failover uses that list. `-Dio.oneheap.tellMirrors=true` on nodes and servers selects it there, and on the servers alone gives no list at all.

| Counted | The active logs | Nodes tell the mirrors |
|---|---|---|
| A hand-off among nodes that take turns | Nothing | Nothing |
| A visit that the node asks for | Two entries of 7 to 20 bytes in the log, and a question to one mirror that a pass's grants share | Four more frames at the node, which nodes cannot share. No longer wait |
| A visit by a guess, or a queued offer | The same | A whole round trip more: the node learns of the lock only from its grant |
| A free lock | One mirror's round trip more | No longer wait |
| A mirror restarts, or is away | It reads the log or a snapshot | Every node must send it all its grants, and the voters must merge their lists |
| Memory on each server | 11 to 21 bytes a grant | The same |
| A snapshot | 7 to 11 bytes a grant, and a copy of the sets as it begins | Nothing |

`booking` at e46dda993, on an idle machine: servers had 8 cores, and 12 nodes of 96 threads had 24. **Each column is one run of 4 s a phase.** Six more were cut off by too short a time limit.
Runs of `booking` differ by about 5%, so the rates show no cost, and cannot exclude a small one. Every audit passed.

| | No list | The active logs | Nodes tell the mirrors |
|---|---|---|---|
| Closed loop, requests a second | 169,200 | 175,200 | 170,900 |
| There: the three servers' CPU a request, µs | 28.7 | 28.8 | 34.0 |
| 5,000 offered: a change's median at home, ms | 1.42 | 1.44 | 1.38 |
| There: a visit that reads | 0.63 | 0.73 | 0.74 |
| There: a visit that changes | 1.95 | 2.08 | 1.97 |

**The log was chosen.** It costs the servers less, and a mirror needs no second way to catch up. Its price is about 0.1 ms on a visit. A moving lock was not timed.

- **Wrong guess: telling the mirrors must follow the grant's journey.** A node can tell them as it asks. For a free lock that is quicker than the log.

## What it gains

`CrowdFailover -DloseNode=true` kills the active and one node. The figures are the ms until the median node, and the last, has a free lock again.

| | No list | With the list |
|---|---|---|
| 20 nodes with 30,000 grants, on four busy cores | 3,233 and 3,241; 3,163 and 3,164 | 320 and 370; 255 and 282 |
| 200 nodes with 1.1 million, on an idle machine | Not run: it is the lease, or more | 929 and 1,156; 598 and 675; 605 and 765 |

A free lock now comes as soon as the node's own locks do: within 50 ms in each run of 200 nodes. **The goal of 0.3 s is missed at that size,** where only the first node meets it, or nearly.
What is left is each node's wait for its own welcome. An active that is cut off was not timed.

## Doubt

- A node that the list does not name may hold anything. So data of 034860e4, a new node and a rise of the level need no rule of their own.
- Doubt is a blanket for every node, and ends node by node. Rule 9 had it end for all at once.
- **Wrong guess: the first record of a view that all three elected can log the doubt.** The model does that in one step. The server saves its marker first, and may die in between.
  So each record of the list names its view, and a new active trusts the list only if the last view in its log wrote there.
- **Wrong guess: a vote of all three is one in which all three voted.** A switchover can have that too. What counts is that no two in good standing carried it.

## Moves

The source's table is exact once it has detached its nodes, so it sends that to the target as it logs the move. Nothing is frozen, and nothing more is saved.
The target logs doubt, for its successors. A node whose message is lost, or would pass 8 MB in all, is awaited for every moved lock.
Both stripes still stall while nodes connect again. This was checked in the simulator, and not timed.

## What else had waited for all check-ins

| | Now |
|---|---|
| Speculations | They wait only for the nodes that are listed for their lock |
| A lock's stamp, and its exposed and silent blocks | They were raised once, after the last check-in. Now they are after each. A strike follows the ceiling that its return caused, so a new active starts above that |
| Fencing tokens, covers, calm objects, garbage, calls and watches | No change. They rest on the era, the ceiling or each node's own welcome |

## Checks

`KnownGrantSabotageTest` breaks 11 safeguards in turn, and each gives a lock two holders. The tests of `KnownGrantsTest` were seen to fail with the stamp's raise, the strike, its delay, the gate on the level or the readers' rule cut out.
Random runs count the grants that are given ahead of the last check-in: one or two a seed, since their nodes share few locks. They found one fault, a target that kept its source's list for good.
Scripted stories later found two ways to two holders that those had missed: a creator that returns its lock before the creation is saved, and a lone server on an older directory.
The Spin model was not extended: it has one write lock, and knows neither blankets nor moves.

In a rolling upgrade from 034860e4's jars, one server went back and forth at level 2. At level 3 a node was paused for 8 s and the active killed. The other node put 201 new keys meanwhile, and none took 0.5 s.

## Left open

- A missing node that had a blanket holds up all locks of that kind, and a node has one for its first second or two.
- Callers of a missing node's own locks still fill their nodes' threads. With few nodes that soon stops all work.
- An entry starts a write to disk, so on an idle stripe the visitor's batch may wait for that to end.
