# Visits to another node's session, and what they leave in a pause

## The problem

A tenth of `booking`'s requests visit another node's session: 13 objects and a map's bucket. The cache treated them as 14 strangers.
Each had an entry in probation, in the history of evictions and in the record of recent changes, at scattered places of large tables.
Young pauses took 50 ms or more, and set the p99.

## The floor

| A visit must | µs |
|---|---|
| Sleep once, and once more if it saves | 7 or 14 |
| Take 10 KB from a socket, and copy it once | 3 |
| Find 14 ids three times: as they come, as they go, and once the JVM has collected them | 3 if neighbours share cache lines, 17 if not |
| On the active, read 170 cold cache lines | 2 to 5 |

These are estimates from the machine's prices. A pause must move the visitors that are cached just then, and one weak reference
for each array that the program was handed.

## The design

Saved homes and covers would have made a session one object for the protocol too. They need 16 new rules, and gain little on one stripe.
Nothing here changes the wire, the store or a safety rule.

| Change | Why this way |
|---|---|
| The copies that come unasked ahead of one that was asked for are its *members*, with no entries of their own | It needs no message, and no consecutive ids, so it also serves sessions that have grown |
| The table of handles keeps a run of 32 ids side by side, and probes in strides of 33 | An entry for each run would let one live handle keep 31 dead ones, and their garbage on the stripe |
| An eviction goes into a ring. Only one that an open section has read becomes a recent change | Forgetting the unread ones outright would race a read that is not listed yet. So they keep their time, and the stripe is asked |
| A look-up that misses is one call, and on a busy node waits for the guessed grant | The stripe could hold the entry back instead, but it cannot know when a guess will be ignored |
| A number is set in an encoded copy's bytes | Decoding made about 55 objects for each visitor that stayed and changed |
| On the active, a run's first three followers lie next to its key, and a neighbour is looked up once | The look-up took four dependent misses |

## What each gave

**The cache alone.** One thread drove `Cache` with visits to 13 empty objects, and no sockets, on a busy machine.

| | Before | After |
|---|---|---|
| CPU for a visit, in a cache of 200,000 objects, four rounds, µs | 25, 25, 21, 21 | 11, 10, 8, 5 |
| Round trips for an access, Zipf | 0.42 | 0.27 |
| Objects fetched, of those accessed, Zipf | 0.25 | 0.26 to 0.27 |
| The same, for sessions that are used ten times and then never | 0.11 | 0.13 to 0.14 |
| Five thousand equally busy sessions, of which 3,150 fit: objects on probation | 20,500 | 2,100 |
| There, objects that left the main queue in 50,000 accesses | 13,800 | 0 to 730 |

So the slower admission costs one to three points of hits.

**Whole nodes.** Two nodes had 25,000 sessions, 2 GB each, and three cores that other work also loaded. They revisit a session seven times as often as eight nodes do,
and ran at different rates, so only counts are given. The cache and the look-up were measured together.

| Survivors of a pause, by `--survivors` | Before | With bundles, and with no interning |
|---|---|---|
| `Handle` | 16,900 | 2,500 |
| `Slots` | 19,700 | 4,200 |
| `String` | 235,000 | 31,000 |

A heap dump with no collection, joined with the table of regions from `jcmd VM.info`, shows which old fields point at young objects, and what each keeps alive.
That found more than the survivors' classes did.

| Old field | Cards; objects | Cure | After |
|---|---|---|---|
| A lock's two `Exposures` | 20,300; 41,000 | Kept in place. The last 2,300 were their arrays growing a second time, which now happens once | 2,300; 2,300 |
| `WireLeaf.kept` | 6,600; 271,000 | Reads are counted within one use, so a rarely used copy keeps no strings | none listed |
| A group's weak reference | 2,300; 2,600 | They lie in one array, and a group has 64 handles | 4; 2,400 |
| All | 32,800; 377,000 | | 14,700; 77,000 |

The second dump was taken later in its run, which also helps. With 6,000 home sessions in a cache of 125 MB, which they overflow, the median pause was 15 ms and 2.8 MB survived.
That was one run, in a heap of 500 MB, with no run of the old code beside it.

The followers' table, the look-up's single sleep and the encoded numbers were not timed alone.

## Wrong guesses

- That an overflowing cache churned because lucky newcomers won places. Slowing them almost threefold changed nothing. Probation's size swung with each tick's arrivals, which let some in and then forced others out.
- That the main queue could stop anywhere. It split sessions, and each member that had gone then cost a round trip of its own: 0.26 trips an access where 0.13 were needed. It now turns a whole run at once.
- That sections end so soon that evicted versions need only wait a few milliseconds. One that waits for a hot lock kept them all, at 4% of a node's CPU in `roaming`.

## Rejected on paper

| Option | Why not |
|---|---|
| Hold visitors weakly from the start, and let the collector evict them | Grants and the check on lost updates would depend on the collector |
| Cache every bucket | `get` still needs the value's copy, so the visit sleeps twice as before |
| One message for a bundle, and one for its drop | It saves about 2% of a visit's bytes |

## What is left

- Bytes did not fall. A visit is 10 KB, and eight nodes' caches cannot hold one another's sessions.
- Each visiting array leaves a weak reference that survives its first pause. Only an escape analysis in the weaver could avoid it.
- A session's first changes give it a `MutableCopy`, and each of those survives. That dirties thousands of cards in each pause of a node's first minute.
- The active still copies a neighbour twice, and answers each dropped id with an invalidation.
