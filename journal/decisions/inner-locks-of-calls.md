# A holder keeps its lock while a call waits for an inner one

[The manual](../../client/agent/src/main/java/io/oneheap/agent/shipping/package-info.java) has today's rules.

## The problem

A shipped body never waits for a lock. It is undone and set aside while a strand of its own fetches that lock. Three things went wrong around that.

- The holder let the hot lock go meanwhile. Its next holder needed the inner lock, which was kept for a call that now needed the hot one. Only a timer of 150 ms ended that, by sending the call to take both locks itself: [a collapse](../bugs/ticket-counter-collapses-hot-lock.md).
- The call went to the back of the queue, and the inner lock had gone when its turn came: [starvation](../bugs/nested-block-starves.md).
- Each call that lacked the lock had a fetch of its own, so one run served one of them.

## Decisions

| Question | Choice | Rejected, and not built |
|---|---|---|
| Who gives way? | Nobody. The holder keeps the hot lock, so it takes the two in the program's order | Giving the inner lock up when the hot one leaves. Each try then moves both locks, and may fail again |
| Where does the call go on? | At the head of the queue | |
| Who fetches? | One strand for all the calls that lack that lock | |
| For how long may runs use a fetched lock that others want? | For as long as it took to get | A constant, which would suit one network only |
| Who takes the locks if the fetch is in vain? | Its first call. The others are handed back | All of them, as before. That sends a crowd to the lock |

## What each change gains

`CollapseTest`, one seed, with round trips of 15 ms and bodies of 1 ms. Cells are calls a second, except in the third row.

| Setting | 5a1543a9f | The hot lock stays, one fetch, and the head of the queue | Also ahead of leftovers, and a turn |
|---|---|---|---|
| Each section draws a ticket, and one in four runs in place. With no shipping: 12 | 25 | 40 | 45 |
| Just after those in place have stopped | 16 | 193 | 200 |
| One of 600 threads nests, and another node uses that lock. Its calls in 6 s, where a plain one makes 7 | 1 | 2 | 7 |
| All 600 nest | 18 | 27 | 398 |

The last two changes were not measured apart.
On real processes, four nodes of four threads booked 4,589 tickets a second on one train, and 1,235 on two. With no shipping they booked 229 and 499, and before the change 30 to 40.
Among 450 plain threads that made 35 calls each, the nested ones made 34, and the slowest took 2.2 s. Before, it took 12 to 42 s.

## A wrong guess

**That the head of the queue was enough.** The inner lock mostly comes while the worker has a run. That run's leftovers were then put back ahead of the call, and each of them failed on the lock that was kept for it.

## What it costs

A node that wants the hot lock may wait up to 150 ms longer for each inner lock. One that wants the inner lock may wait about twice as long, but only while the holder has calls for it.
