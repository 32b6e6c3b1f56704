# What a request costs a node

## The problem

400,000 `booking` requests a second on 12 cores leave 30 µs a request. The baseline took 130 µs, or
about 90 once its compiler had finished, and its young collections took over 100 ms.

Unless a line says otherwise, the figures are single runs of 8 nodes with 64 threads on a 32-core EPYC
virtual machine that was busy with other work. Differences under 10% are noise. Two facts about that
machine explain most of what follows:

| | |
|---|---|
| A load that misses the caches and depends on the last one | 219 ns |
| Reading 25 KB in order, from cold | 1.4 µs |
| Parking a thread and waking it, among 8 processes on 12 cores | 9 to 15 µs |

## Copies as bytes

A session of 10 KB was about 600 Java objects. A tenth of the requests fetch one, and the collector
copied each of them twice before it was evicted unused.

| Option | Verdict |
|---|---|
| Always keep bytes, and make a string on each read | 19 KB of garbage for every request, and about 15 ns a read. Not built |
| Decode a slot when it is first read | A request reads every field, so nothing is saved. Not built |
| **Keep bytes, decode for one use, and keep the values from the third** | Chosen. A rarely used session is 66 objects and 16 KB, not 27 |

Alone this changed little: 90 µs, with pauses of 60 to 150 ms. Everything still survived, because
probation took all the room that the main queue did not need, and a session spent 10 s there.

## Admission

| Step | Old generation's growth a collection |
|---|---|
| Probation of a tenth or more, promotion on a second use | 55 MB |
| Promotion on the third use, counted across evictions | 88 MB, with a larger young generation. No help |
| Spare room goes to the main queue, so probation is 4,096 objects | **12 to 20 MB** |

- The table of evicted ids was direct-mapped, so collisions would keep some of a session's objects
  and not others, and each missing one is a round trip. Two generations of an exact map forget a
  session all at once.
- A short probation would fetch a session three times if it is used in one burst and never again. So
  it grows by one for each object that comes back, and shrinks by a half for each that it evicts.
  **Wrong guess:** shrinking it for the main queue's evictions too. It then settled at two fetches.
- G1 rescans 512 bytes of an old array for each store into it, and the table of handles was a hash
  table of references: 8% of the node. With numbers in the hash table and handles in an array that
  fills in order, it is 4 to 6%.

On `spill` the hit rate is 0.69, where the best fixed choice has 0.756. That choice is reckoned with
every session as bytes, and ours decodes the popular ones. Turning them back into bytes under pressure
should close most of the gap, and is not built.

## The mutex

A request took the node's mutex nine times, and waiting for it was 18% of the CPU. It now takes it
four times: a concurrent map's lookup and a second write to an object need none, and a fetched object
is decoded outside it. Taking a monitor also starts loading the objects that its object refers to.

| Variant, in one run | Requests/s | µs a request |
|---|---|---|
| Spin 400 times, then park (128 threads) | 131,000 | 84 |
| Spin 40 times, yield 20 times, then park (128 threads) | 156,000 | 73 |
| Loading ahead off, and on, twice each | 150,000 and 155,000; 156,000 and 159,000 | 74 and 71; 70 and 72 |
| Spin 200 times, yield 20 times | 174,000 | 66 |

Loading ahead is within the noise there. We expected 6 µs from it. One thread that only reads cached
sessions, switching it on and off 30 times, takes 6.0 µs a session with it and 6.6 without, so it stays.

In plain timed loops over 16 objects, the best of 40 rounds, a cached lock now takes 119 ns (it was about
200), a cached field 3.3 ns, and `ConcurrentHashMap.get` 42 ns (221). Two readings of the clock, for the
lease, are the largest part of the lock.

## Yielding instead of parking

In a loop of 128 threads a process, yielding twice before parking cut a switch from 10 µs to 3, and
gave 920,000 switches a second for 568,000. In the node it gave nothing: 100,436, 100,752 and 96,880
requests/s with 0, 2 and 8 yields on a quiet machine, and it lost 15% on `hot`. A wait lasts several
rounds of the run queue, so a thread pays for the yields and then parks anyway.

## Shared cores

None of that moved the total much, and we spent a long time looking for the reason inside the node.
One node alone on one core, with no foreign sessions, took 22 µs. Moving the same eight warm nodes
between CPUs in one run showed where the rest was:

| Each node may use | µs a request | Requests/s | p99, ms |
|---|---|---|---|
| Any of 12 cores | 74 | 149,000 | 16.9 |
| Two, one of them shared with one neighbour | 51 | 178,000 | 11.7 |
| One of its own, so four stand idle | 40 | 166,000 | 15.2 |

Eight JVMs that take turns on every core lose their caches at each switch, and wake threads across
cores. Nodes on machines of their own do neither, so the benchmark now divides the cores among the
nodes, for every product. That is a change of method, not a gain of the product's.

## The nodes' collector

| Option | Requests/s | p99 | p99.9 |
|---|---|---|---|
| G1 | 157,000 | 17 ms | 130 ms |
| G1 with a pause goal of 5 ms | 138,000 | 47 ms | 83 ms |
| Shenandoah | 122,000 | 28 ms | 64 ms |

On a quiet machine, with divided cores and 32 threads, G1 gave 106,000 requests/s with a p99.9 of 49 ms.
ZGC, with a 4 GB heap and the same cache, gave 114,000 and 11 ms. G1 with a young generation of 3 GB paused
for about 300 ms every 24 s. So the pauses are the likely cause of the open loop's long tail.

## What is left

Of 51 µs: parking and waking 25%, reading the session 16%, receiving frames 9%, writing them 8%, the
JVM's collector 9%, and no other part above 5%.

- A request parks about 1.3 times. Only virtual threads avoid that.
- A foreign session costs about 200 µs in all, so the tenth of requests that need one are 40% of the CPU.
- Young collections still take 50 to 120 ms every 3 or 4 s, and set the tail. About a third of what
  they copy is the weak reference for each evicted object. One reference for a group of evicted
  objects would avoid that, but lets one live object keep its group's garbage.
