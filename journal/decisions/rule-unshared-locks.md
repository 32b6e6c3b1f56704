# An unshared lock guards one node, so the node keeps its grants and checks the write

This settles `guard-depends-on-spelling`, `singleton-monitor-two-nodes` and `unshared-lock-refuses-right-lock`. Their own files have the earlier attempts.

**The problem.** The check on an atomic followed only some spellings of a limit, and oversold in the rest. Where it did apply, it refused right programs in any race.
Each new spelling that the agent learnt had brought a new fault.

## Options

Two nodes raced for one seat in 60 rounds of each spelling, each under its own service's monitor, with 15 ms between read and write.

| Option | A sum or a compound test | A read for a gauge, then an addition |
|---|---|---|
| Follow spellings | Oversold in 119 of 120 rounds | 59 of 120 calls refused |
| Every `get` guards the next addition | | Half of the calls refused, now on atomics too |
| That, and keep the grant meanwhile | None oversold | 1 of 120 refused on an atomic, and none on a list |

So the check is the safety, and the kept grant makes refusals rare. Neither will do alone.

## Keeping a grant (`KeptGrants`)

- **It must end.** The thread may be waiting for the other node, or hold its lock for ever. After 250 ms the check decides.
- **Two readers.** Both would keep a read grant and wait for the other, so a thread that asks to write lets a recalled read grant go. One of them is then refused.
  So a node that has seen a write follow a read asks for the write grant at the next read. It guesses so for an atomic number's first read.
- **Wrong at first:** that lesson was for good. One `computeIfAbsent` would then make every later `get` of that key recall all readers. It fades after 16 reads with no write.
- **Wrong at first:** a `take` that found nothing kept the queue's grant from the producer. Attempts on queues and semaphores keep nothing, and a wait lets all grants go.
- **Leaving** takes no mutex: the thread tells the node only if a recall is waiting. A `static synchronized` method has no call at its end, so there the next tick notices, within 25 ms.

## An executor with one thread

Each task counts as one unshared lock. Such tasks are often reports, which read a hot counter and then do slow output. Keeping that grant each time would stall all nodes,
so with no other lock they keep none that was only read before. **Cost:** those tasks ship no sections, and each read of a field takes the node's mutex.

## An atomic body and a map's last place

A body cannot take the turn to add when it adds, since it would keep the turn and [deadlock](../bugs/turn-to-add-deadlocks.md). It takes it as it ends, when it has all its keys, and counts again.

## `NumberWeaver`

Safety does not need it any more, but right programs do. A `ConcurrentHashMap`'s count has no grant to keep, and `size() < limit` was refused in 20 to 50% of racing calls without it.
So would be a limit that is tested before a payment of over 250 ms. Its search for the branch that leads to an addition is gone.
An atomic's number is treated as a size is: only if *every* use is a comparison or a log line does the check loosen. So a spelling that it misses can refuse, and cannot oversell.

## The limit

Nodes that share no lock can lose an update, past these checks. `n = getSold(); setSold(n + 1)` and `log(getSold()); setSold(5)` make the same calls with the same values, and one must be saved.
So it is with a limit on other data and a setting. One process with both services loses the same update.

**Tests:** `KeptGrantScenariosTest`, `NeedlessRefusalsIT`, `UsedNumbersIT`, `LocalLockIT`.

## An attempt to break it

Right programs ran on each of two nodes' one-thread executors, for 3 to 8 s on a very busy machine. None was refused at `6a3c0785`.

| Program | Showed | Done |
|---|---|---|
| `n = adder.sum()`, 5 ms of work, `adder.add(-n)` | 57 of 61 refused. The other node's cell is never written here, so it counted as only read, and was not kept | Cells are kept with the adder's guard: 1 of 483 |
| A worker's endless loop, as one task, that adds to a counter and then formats its value | 6 of 16 refused, over the read of the job before | Coming back to the first queue that it waited at begins a new task. A wait at another queue, such as a pool of connections, excuses nothing. A loop that sleeps or reads a socket is still one task: a sale that waits for its payment looks the same |
| A sweep over a `ConcurrentHashMap`, and then a new key | 19 of 44 refused | Left. A search for a free seat makes the same calls |
| A gauge and then a `put` in a queue; a heartbeat; a limit that is tested before and after the addition | About 1 in 100 refused | Left. A test of the addition's result proves nothing, since `== limit` only reports the last sale |
| A scan of 5,000 cached objects | A tenth of the speed | Left, as under any unshared lock |

The refusal spoke of a monitor that such a program does not have. It names the executor too, and the remedy.
