# Volatile fields and atomics

## The problem

Most methods of the atomic classes are final, so a subclass cannot redirect them. And any library
may call them: it must not see or change a stale local value.

| Option | Why not, or why |
|---|---|
| Rewrite call sites in every class | Misses the JDK's own calls (`Number`, `toString`), reflection and method handles, and parses every class at start-up |
| A subclass that holds the handle, with the JDK's methods rewritten to ask it | `getClass()` changes even when unshared, and serializers choose by class. An atomic that a library made could not be shared |
| A marker in the real value | A racing `getAndAdd` would destroy it, unless every update in the JVM became a compare-and-set loop |
| **Rewrite the JDK's class at its first sharing, and find instances by identity** | No caller can miss it, and a node that shares no atomic runs the JDK's own code |

Only the last was built. The others were rejected by reasoning, not measured.

Serialization reads real fields, and a loaded class cannot gain `writeReplace`. So
`ObjectOutputStream` is rewritten too. Each rewritten method asks again before it returns, which
reports an update that raced the sharing. Two races can still pass unseen: a write with no fence,
such as `lazySet`, and a call that was already inside the old method when its class was rewritten.

## Smaller choices

- The guard is an empty bucket whose id comes from the object's. Its grant brings the object's copy.
- A `compareAndSet` shares its new value only once the comparison has passed. Otherwise a lock-free
  stack's retry would be an unlocked write to a shared link.
- An adder's cells are separate objects. As slots of one, each add would invalidate the other nodes'
  copies.

## Timings

One run of a simple loop, best of seven, on 32 cores at a load of about 60, with three local
servers. Each pair is JDK 17 / JDK 25.

| Unshared, ns | No agent | Agent | Agent, once an `AtomicLong` is shared |
|---|---|---|---|
| `AtomicLong.get` | 0.3 / 0.4 | 0.3 / 0.3 | 4.1 / 3.0 |
| `incrementAndGet` | 6.9 / 7.0 | 7.0 / 6.3 | 8.8 / 7.3 |
| `new`, then one increment | 12 / 14 | 14 / 15 | 48 / 41 |
| Volatile read | 0.3 / 0.3 | 0.3 / 0.3 | 0.3 / 0.3 |
| Volatile writes, back to back | 1.1 / 1.1 | 6.7 / 6.8 | 7.3 / 8.3 |

The woven write is slower in this loop, probably because the compiler can no longer merge the fences
of adjacent writes. It was timed with an earlier form of the setter's check for a racing share.
Nothing is rewritten at start-up. Sharing the first atomic took 163 / 195 ms,
and the first of another class 54 / 59 ms.

| Shared, one thread | Time |
|---|---|
| Volatile read | 229 / 360 ns |
| `AtomicLong.get` | 146 / 260 ns |
| Volatile write | 3.1 / 2.9 ms |
| `incrementAndGet` | 1.9 / 2.0 ms |
| A plain increment under `synchronized` | 1.6 / 1.7 ms |

Three nodes of eight threads, on one counter, made 1,405 `incrementAndGet` a second in all, and
4,988 `LongAdder.increment`. They made only 79 `updateAndGet`, since most attempts of its loop lose.
