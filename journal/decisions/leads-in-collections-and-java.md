# Leads that had no case: collections, and the manual's limits

These were seen in passing, or only suspected. Each is now fixed, or is no fault.

## Fixed

| Lead | Cause and fix | Test |
|---|---|---|
| A checked exception through a synchronized wrapper or a sorted view came out wrapped | Both the reflective call and the dynamic proxy wrapped it. `ProxyWeaver` takes the proxy's handlers out | `SmallDifferencesIT` |
| A skip list's range refused an empty part at its open bound, and ignored a `replace` outside it | It had `TreeMap`'s rules | The same |
| `getValue` of an entry from before the sharing counted as an access | It called the map's `get` | The same |
| The iterator of a queue that an earlier release stored as one deque removed an element that had been taken and put back | Such a queue numbers nothing. Its gauge now counts elements, which tells how many at the ends may be new, and the iterator throws for those. Converting the queue as it is first read would have made a read write | The same |
| `List.of(...).contains(null)` stopped throwing once stored | `List.of` and `Stream.toList` share a class, and were one kind. What is already stored still allows nulls | `ValueIdentityIT` |
| A moment could fetch a very heavy old version for ever | Versions fetched ahead pushed out the awaited one. It was not reproduced on a cluster | `MomentTest` |

## No fault

| Lead | Why |
|---|---|
| `addAll` with a null adds nothing, a calendar keeps nothing of a call that threw, or a bad argument gives another exception or gives it sooner | The call throws either way, and the JDK does not say what a failed call leaves |
| A walk of a `ConcurrentHashMap` does not show its thread's changes to the current page | Its iterators are weakly consistent, and need show no later change |
| On JDK 21 a `LinkedHashMap`'s `keySet()` cannot be cast to `SequencedSet` | It is declared as a `Set`, and the cast fails at once. `sequencedKeySet()` works |
| A class that a loader loads while it serves the agent, and an earlier agent's hidden classes and running frames, are not woven | The JVM shows the first to no agent, and lets none change the others, so there is nowhere to put a hook or a refusal. [agent.md](../../docs/reference/agent.md#what-the-agent-cannot-see) lists them |

## The same as a listed bug

| Lead | Bug |
|---|---|
| A held-back batch stalls its node; an expired node cannot rejoin | `held-back-batch-stalls-node` |
| A shipped section initializes a class, copies a constant or sees time go back; `@Delegated` copies a constant | `holder-initializes-class`, `shipped-copy-loses-identity`, `shipped-clock-goes-back` |
| Seeds with a stale quiet read, or a `tryLock` that fails on a free lock | `section-reads-stale-after-pause`, `trylock-fails-on-free-lock` |
| An unshared lock passes on no floor | `unshared-signal-misses-change` |
| Large batches and grants are not counted | `large-batches-at-once`, `grants-fill-java-heap` |
| A copied attribute loses its cause, view or order | `copy-changes-meaning` |
