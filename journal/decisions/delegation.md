# Keeping a hot lock in one place

## The problem

A lock that moves serves one turn for each save and hand-off. On the `baseline` commit one seat map
served 2,500 to 3,600 requests a second, from 8 nodes or from 200. Longer turns raise that, but a
round of 200 nodes still takes hundreds of milliseconds. So the work has to go to the lock.

## Exactly once

| Option | Verdict |
|---|---|
| Forward an unanswered call again, and refuse its second batch | The active must keep every call's arguments, and a resend races the first attempt in each failover |
| **Forward once. Every failure is an answer, "declined", and the log's first answer wins** | Chosen. The active keeps a connection and a time for each call, and routing cannot affect safety |
| Fence by connection, with no saved answers | A caller that reconnects could not learn its result |

A declined call runs in place as an ordinary batch, with no id. That is safe only because the decline
is saved first. The one exception is a call that no node has seen.

The stripe may refuse a run for a third node's sake, such as a caller that has expired. A plain
thread that had taken the lock behind that run would get an exception with no fault of its own. Two
things prevent that. The desk keeps the lock until its runs have results, which needed no change to
the lock itself. And a refused run has a counter of its own: with the usual one, the stripe would
also have refused the holder's unrelated batches.

A caller confirms its answers as "all up to N, except these". A plain low-water mark would let one
slow call pin every later answer.

## What cannot travel

Sharing an unshared argument would make the caller's own object need a lock afterwards. Throwing
would make the annotation break a working program. Running the call in place does neither. It costs
speed, so the node logs it. Exceptions could all have gone that way, but "sold out" is an ordinary
answer on the busiest lock, so they are copied.

## What the tests found

- A desk that gave up after the timeout stayed in its lock's queue, and the lock never moved again.
  The simulator found it in 5 of its first 500 seeds.
- In the 200-node story, one locked read left the lock with no writer. Every call was then declined,
  and the lock visited each caller: a wait of 43 simulated ms. Now only the first caller fetches a
  free lock, and the others' calls follow it. The same round still happens once when a holder goes.
- `hot` showed 9 hand-offs a second, and a slowest call of 130 to 170 ms in every second. A burst of
  one node's calls that spanned a 25 ms tick counted as a sole caller for 20 ms. And a desk that had
  yielded took the lock straight back, passing a sleeping thread 64 times. With both fixed there are
  no hand-offs.

## Speed

With 200 threads in a closed loop, the rate is 200 over the time of one call. A body takes 2 µs, and
the holder's worker was 4% of the nodes' CPU. Of a call's 1.5 ms, 0.87 ms was the run's save. Nearly
all the rest is putting threads to sleep and waking them.

The machine was shared, so variants took turns within one run of `hot`, for 0.3 to 0.7 s each.

| Variant, 8 nodes x 25 threads | Calls a second |
|---|---|
| Callers and the worker sleep; any number of runs in flight | 136,500 |
| Callers yield for up to 3 ms instead | 115,100 |
| The worker yields for 0.5 ms instead | 138,600 |
| Both yield | 89,900 |
| At most 2 runs in flight: 59 calls a run, against 27 | 118,500 |

The guess was that yielding would win, since waking was half of the network thread's time. It lost:
the yielding threads delay the network thread. Larger runs lost too.

| Variant, in a later run | 8 nodes x 25 | 200 nodes x 1 |
|---|---|---|
| The network thread does all the writing and waking | 142,700 | 22,400 |
| The worker writes its own runs, and is woken first | 149,600 | 22,900 |
| The worker is woken first, and each woken caller wakes two more | 154,500 | |
| All of these, and a caller writes if none has for 0.2 ms | 157,900 | 25,900 |

Those nodes shared their cores. Once each had its own, waking in a chain gained nothing (139,400
against 139,200), so it was dropped. What remains is that a caller which is about to sleep writes for
itself if the node has sent nothing for 1 ms. A busy node seldom meets that case. On `booking`, five
such variants were within 7% of their mean and in no order, so that run could not tell them apart.

That change first went in with a lost wake-up. The caller's own write could park for the node's
mutex, and so use up the wake-up that was meant for its grant. The simulator runs no real threads, and
the tests passed; it showed as a hang in `booking`. The caller now looks again after writing.

## Against the targets

Neither target is met. These runs are on a quiet 32-core EPYC VM, with the servers on 8 cores.

| `hot`, delegated | Target | Calls a second | p99, ms |
|---|---|---|---|
| 8 nodes x 25 threads, three runs | 200,000 | 69,900, 101,800, 104,000 | 11.1, 5.8, 5.6 |
| x 50 and x 100, in the first of those runs | | 101,100 and 153,400 | 12.5 and 12.9 |
| 200 nodes on 12 cores, 50,000 offered | p99 under 10 ms | 48,600 | 229 |
| 200 nodes on 24 cores, 50,000 offered | p99 under 10 ms | 49,700 | 28 |
| 200 nodes x 8 threads on 12 and on 24 cores, closed loop | | 54,300 and 81,100 | 46 and 31 |

The shared Xeon machine gave 117,000 to 150,000 with 25 threads, and 305,000 with 100. With 8 nodes
the limit is a call's latency, of which the save is most. With 200 it is the nodes' CPU: so many JVMs
on so few cores take 200 to 550 µs a call, against 30. The lock never moved in any of these runs. Two
hundred nodes on machines of their own were not measured.
