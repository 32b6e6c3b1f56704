# Large collections and long walks

Eviction and fault-in must not thrash. Four cases showed that they did, and a report over 300,000 carts flushed the cache.

## A collection that outweighs the cache

A `DelayQueue` of 100,000 holds is 0.6 MB on the wire, but weighed 26 MB, because each reference got a handle at once.
In a cache of 16 MB, ten adds received 34 MB.

| Option | Verdict |
|---|---|
| Fetch ranges of slots on demand | Not built. An iterator may keep one version for any time, and the stripe could not supply the rest of it later |
| Store a collection as many objects | Not built. It needs a second stored layout, and a walk would no longer see one version |
| Let one object pass the cache's bound | Not built. A million handles really take 250 MB |
| Keep the leaves encoded, and make handles on use | Chosen. The stored form is the same, and a reference weighs about 12 bytes |

The first fetch is still whole. An object whose encoded bytes outweigh the cache still thrashes, which takes a cache under about 64 MB.

The price is a second kind of reference, which the heap's collector must hear of. A first design laid writes over a piece's bytes,
which would have kept each replaced element alive. So a write takes the old value out of the bytes.

## Walks

What was fetched ahead waited on probation, which holds 4,096 objects at most. A window of 1,024 carts with their parts is more,
so some were evicted before their turn. And windows were counted in objects, so the first element of a map of 2 MB values brought 66 MB.

Sizing windows by the weight seen so far needs no new message, but fails when large values follow small ones. So the stripe bounds each answer.
Sending versions that the stripe does not follow would be cheaper, but an iterator outside a moment must read the latest.

The carts below have a list and 2.5 lines each, so the map is 1.65 million objects. Node and server shared three cores, and the cache was 768 MB.

| A stream over 300,000 carts, twice | Faults | Cached afterwards | Seconds |
|---|---|---|---|
| Before | 8,594 and 39,549 | 800 MB | 13.6 and 12.5 |
| In lots | 0 | 11 MB | 6.8 and 5.7 |
| The same, profiled | 0 | 11 MB | 13.4 and 6.5 |
| Hazelcast 5.7's `aggregate` in its one member, Java serialization | | | 3.0 and 2.2; later 3.4 and 1.9 |
| The same, Compact serialization | | | 1.6 and 1.1 |

Other work shared those cores, so trust the counts more than the times. A parallel stream took 6.2 s, and one in a snapshot 5.9 s.
Over 3,000 carts a stream took 447 ms cold and 82 ms warm, and Hazelcast 239 and 115 ms.

On three stripes a walk of 10,000 carts at first made 989 faults. Drops waited for the network thread, so a stripe passed over
buckets that the node had just evicted. They now leave ahead of each request.

The aim was twice Hazelcast's speed, and that is missed. A fifth of the node's time is cache misses in its table of ids,
and each object is still followed, dropped and invalidated. Hazelcast moves no data at all.

## Slices of arrays

A JDK call on 8 KB of a shared array of 2 MB copied all of it twice. It is now lent the slice, with its indexes shifted.
A scratch array of full length would have kept the indexes, but zeroing it is quadratic too. `Arrays.binarySearch` still copies the whole array.

## Waiters

With 100 idle workers, one `notify` saved 99 batches, since each worker that waited again raised a count. The count is now of nodes.
Waking only one thread would also spare their turns at the lock, but the manual promises that all wake.
