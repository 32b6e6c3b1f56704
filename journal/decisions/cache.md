# A cache with a life and a limit

## The problem

`@Cacheable` had nothing to work with. Caffeine, Guava's cache and an LRU `LinkedHashMap` cannot be shared, a shared map never forgets,
and Spring's `NullValue` and `SimpleKey` were refused. The aim was a `ConcurrentMap` whose hits send nothing, that never returns an expired entry,
and whose expiry costs no more with more nodes.

## What was weighed

A shared `ConcurrentHashMap` already gives hits with no message and no stale read. So each entry carries its times, a read checks them, and no answer rests on a sweep.
What was left to choose was how to free room. Only the last option was built; the others were ruled out by counting.

| Option | Why not |
|---|---|
| Least recently used | A hit would have to write |
| Fixed segments with a strict limit each | A write would recall the segment from every reader of its other keys |
| A ring of slots, where a new key evicts its slot's last | Each put takes a second key's lock, which can deadlock, and the ring's position is a hot lock |
| A log of writes on pages, as the executor has | Each put writes twice, often on two stripes. A key that is written often fills the log with dead lines |
| A task for each entry | The same, with an object more |
| **One node walks the map** | A put stays one write on one stripe. A walk happens twice in a life, or after a tenth of the limit is added, so it is 2 to 10 reads for each write |

The price is that the limit is soft, and that a sweep of a large cache takes seconds: 6 s for 500,000 entries on 4 shared cores. So does `size`, which must leave out the expired. A sample of 4,096 entries finds the age at which to cut, so no walk sorts anything.

When writers outrun the sweep, the choices were to refuse new keys or to slow the writers. Refusing makes a `get` miss straight after its own `put`, so they are slowed.

The sweeper's turn is a date and not a held lock, for the [executor's reason](executor.md#where-tasks-wait). Each further node costs one small read in about 5 s.

## A put under an unshared lock

Found by reading the rules on lost updates, before any test failed. Under an unshared lock, a map refuses a `put` if another node has changed that key since the thread's `get`. For a cache that had two wrong effects:

- The sweeper's removal of an expired entry counts as such a change. So a `put` now reads an absent key again, which excuses that and nothing else.
- Spring does `get`, load, `put`, and two nodes that miss at once are no error. A cached call from a `synchronized` method or a scheduler's thread would have thrown. It now stores with `compute`.

## Spring's keys

Weaving `org.springframework.cache` would make `SimpleKey` shareable, but its hash covers enums and arrays, and need not be the same on two nodes. So a key becomes an immutable list with a marker in front.
Without the marker, `f(List.of(a, b))` and `f(a, b)` would meet.
