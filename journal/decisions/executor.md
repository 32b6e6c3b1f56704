# An executor whose tasks take effect once

## The problem

A booking service needs holds that expire, an outbox and nightly jobs. Built by hand on the shared queues, each was slow or unsafe:

| By hand | Measured |
|---|---|
| A `DelayQueue` of a million holds | It is one object, so a node's first `poll` took 12 s, and another node's `add` waited for it |
| `queue.add` inside `atomically` | The body keeps the queue's one lock until it is saved: 1,489 blocks a second fell to 54 |
| `take`, then do the work | A death in between loses the hold |

The aim was 3 million waiting tasks, 15,000 scheduled and run a second, and a p99 lateness under 1 s, with no change to the servers.

## Where tasks wait

Only the last was built. The others were ruled out by counting messages, not by measurement.

| Option | Why not |
|---|---|
| One concurrent map for each second, keyed by task | A new key's lock is a round trip, inside the caller's block, and lies on a random stripe. Most batches would span stripes |
| Fixed shards, each a sorted set that one node owns | Callers need the shard's lock, so a body that keeps it blocks the others, and two bodies can deadlock. Nodes beyond the number of shards own none |
| A timetable for each node, adopted by another at its death | After a rolling deploy the oldest survivor has everything. Watching for deaths costs a probe for each pair of nodes |
| A hierarchy of ever finer wheels | Each task is written once for each level |
| **Pages that a node fills, in an agenda for each stripe** | A task costs one line on a page whose lock is already here. The contended lock is needed about three times for 250 tasks |

A caller tries the pages that suit its time, and makes a new one if other threads have them all. So the number of open pages follows the number of threads, and nobody waits for a page.

A page first took the start of a coarse slot as its time, on paper. With ten-minute holds at full rate, thousands of pages would then fall due in one instant, and nearly all be put back.
It now takes the time of its first task, and later tasks up to an eighth of their delay after that.

A claim is a date in the agenda, not a lock that its node holds. A held lock would free the pages exactly with the lease, but it keeps a section open for good, and the node then
remembers every change for that section's sake. A date costs one small batch a second from each busy node. Nothing but speed rests on it.

At first a node that was behind gave back only the pages that it had filled itself, so that busy nodes would not pass claimed ones to and fro. But a node whose 64 threads were all stuck could
claim a page again, and then kept it for as long. `anotherNodeHelpsOneThatIsBehind` ran into its time limit once, on three stripes, and this is the cause that reading the code gave. A node that has started no run for a second, with runs late, now gives back every page and claims none.

## Which lock a run holds

The first plan ran a task under its job's monitor, and had `cancel` take the same. That deadlocks in the commonest use: a payment holds the train and cancels the expiry, while the expiry holds
the job and wants the train. So a run holds the job's guard, and takes the monitor last. A body that cancels first and locks the train afterwards reverses even that order, so the run gives up after 1 s and is undone.
`ExecutorIT` has both orders. A side effect is a promise that the JDK lacks: a `cancel` that returns true leaves no write.

## How a worker learns that a task is saved

A task that is due soon goes to this node's workers as it is filed, before anyone knows whether its batch will be saved. Reading the page would wait on the caller's drafts, and polling adds latency.
So the caller holds the new job's monitor, which costs no message, and the worker passes through it. A job is shared in the state `UNFILED`, and only the batch changes that.

The JDK's pools could not serve as workers: the agent makes whatever is submitted to them a task of the submitter, which sees its drafts.

## The clock

With each node's own date, one node that is an hour ahead expires every hold at once. The active's date reaches a node late by an unknown time, so using only that makes tasks early by the difference between two nodes.
A node therefore keeps its own date while that is within what the lag could explain. The clock of web sessions also survives wrong servers, but needs a keeper and a save each second.

## What was measured

[feature-timings.md](../measurements/feature-timings.md#the-executor) has the table for one stripe, which is from before the change below. Three million waiting tasks slowed nothing. The rate of 15,000 was missed:
five JVMs on 4 shared cores scheduled and ran about 4,200 a second. Nothing has been profiled, or run on more cores.

On four stripes, tasks with a delay of 5 s did far worse than those with none. The likely cause: each second needs new pages, and every thread that found none made its own, so a slow agenda got more visits, for nearly empty pages.
Threads now wait for one new page. These are single runs of 14 JVMs on 4 cores, with the machine's load above 100, beside 500,000 waiting tasks and offered 15,000 a second:

| | No delay: scheduled, p99 late | 5 s: scheduled, p99 late |
|---|---|---|
| A page for each thread | 1,912, 0.2 s | 936, 2.7 s |
| One page at a time | 1,024, 0.3 s | 848, 0.6 s |

The gap between the columns closed. The second run was also slower in the column that makes few pages, and no control has told whether that was the machine.

## Left out

- Lambdas as tasks. The heap knows a lambda by its code, so any edit would strand the tasks that wait.
- Waiting for later tasks at `shutdown`, as the JDK does by default. A node would take ten minutes to stop.
