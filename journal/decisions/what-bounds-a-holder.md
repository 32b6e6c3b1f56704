# What bounds a hot lock's holder

It builds on [the line](waiting-calls.md) and [homes](homes-of-hot-locks.md). [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/delegation/package-info.java) has today's rules.

## The problem

With 200 nodes, the busiest seat map needed 1,400 shipped calls a second. New holders served 400 to 1,400, and the target was 7,000.
The plan was to keep several runs under way, to judge holders differently, and to keep a successor warm.

## What was measured

**Real processes:** four stripes of one server, a delay line with round trips of 15 ms, and two nodes of 700 threads that ran the example's seat step on one map of 2,400 seats. Those shared three cores.
A third node had the fourth core, with its compilers, and had run the step only as a caller. **The simulator:** 100 nodes of 30 threads on four stripes, with bodies of 30 µs, which reach a cart through its session. Each figure is from one run.

| For each call | |
|---|---|
| The worker's processor time | 20 to 35 µs once warm. A new holder took 170 µs in its first second, and 35 to 60 in the next three |
| The holder's other threads | About 20 µs |
| Round trips, with a save counted as one | About nine. Calls share all of them, except a fetch inside a body |
| The simulator's ceiling, with 3,000 callers | 18,000 a second with round trips of 10 ms, and 10,000 on eight stripes with 30 ms |

So neither the processor nor one run at a time held a holder to 1,400. In a profile of a new holder that had a backlog, its worker ran for 12% of the time.

## What each change gains

Calls a second in the simulator, second by second. Each row has the changes above it on both sides, except the second, whose "before" is 5a1543a9f.

| Change | Setting | Before | After |
|---|---|---|---|
| A body that misses a copy steps aside (86282c382) | Every node's first calls, with round trips of 10 ms | 273, 423, 417, 686, 966 | 4,595, 5,649, 5,794, 5,835, 5,771, which is all that was offered |
| The same | Round trips of 65 ms on eight stripes, and bodies of 0.75 ms for a node's first 8,000 | 15 to 709, on five holders in 24 s | 526 to 1,296 from the second second, on one holder in 14 s |
| A holder tells a new active what it served (15ce83379) | A failover or a move | Another node got the lock, in all three tests | The same node kept it |
| Only one caller takes the lock from a holder that lacks a class (d4e29a94f) | 1,400 offered | 145 to 695 for all of the next 10 s, on 34 holders | 1,310, and no call over 0.54 s |
| [A node's own crowd ships](../bugs/own-crowd-queues-across-stripes.md) (05b8f9d24) | Two nodes of 600 threads, all at once | 480 threads queued, and 777 to 3,321 | 18 queued, and 4,089 to 10,949 |
| A node's busiest lock stays (5d8471028) | Not timed | | |

On real processes, with all of them, and 10,000 offered:

| | 5a1543a9f | After |
|---|---|---|
| A holder that also makes half of the calls | 3,100 to 6,500 | 4,400 to 9,400 |
| A new holder's first six seconds | 353, 1,996, 2,977, 2,636, 3,073, 3,187 | 1,049, 3,824, 4,755, 5,129, 6,551, 7,680 |
| From then on | 3,300 to 4,500 | 8,500 to 9,900 |
| The slowest call at the start; later | 11 s; 16 s | 4.0 s; 2.1 s |

On one stripe and four cores, with three nodes, `hot` served 38,800 and 40,400 a second against 29,300 and 33,900, and `booking` 19,500 and 19,400 against 18,200 and 19,500. The later build had other changes of the same day too.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What does a body do that misses a copy? | It is undone, and keeps its place at the head of the queue | Sending every neighbour with an unlearnt call. That mends only a first call, and costs 10 KB each |
| Always? | Only if other calls wait, if nobody has yet asked for that object, in its first 5 ms, and four times | With no limit on time, bodies of 1.5 s ran twice, and `CollapseTest` sold 7 seats where it demands 9 |
| Several runs under way across stripes? | Not built | A stripe would need chains of parts that abort together. It would save about one round trip of nine, and the ceiling is above the target without it |
| A warm successor? | Not built. The holder is kept instead | Each standby must run real sections to compile them, and a new holder passes the peak's 1,400 in its second second |
| Judge holders differently? | No | Stalls were already counted by the time between answers. With the misses gone, the lock stayed put in the second row above |

## Wrong guesses

- **That a warm holder could serve only 2,300.** That was what twice the peak offered it.
- **That a new holder was slow because it was compiling.** That lasts a few seconds. What lasted was the wait inside bodies, and the queue for the lock.
- **That the stripe sent copies ahead from beneath an undecided part.** A scripted race showed that it does not.

## What is left

- A new holder needs about five seconds to reach 7,000, on one core that it shares with its compilers.
- The window is what a holder answers in 0.4 s. So with round trips of over about 50 ms it bounds the rate, as in the second row.
- A delegated method still waits for a missing copy with the lock held. Its body may have effects that cannot be undone.
- When a lock goes from speculating back to shipping, its first caller becomes the holder, warm or not.
- Each trial of speculation on a busy lock costs up to a second at a lower rate.
- The stripe still passes all its lines ten times a second, and once for each lost node.
