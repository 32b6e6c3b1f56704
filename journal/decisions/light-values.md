# Dates, decimals and the weight of a session

## The problem

`shop` served [10,000 requests a second](../measurements/shop.md), against 23,000 for Hazelcast's locks. Nobody had profiled it.

A basket is 58 objects at birth and 100 with six searches. Every request reads all of it: about 400 fields, of which 135 are dates and decimals.
It takes 12 KB on the wire and about 30 KB as plain objects, but it took about 105 KB on a node. So 5,900 of a node's 12,500 baskets fitted its cache of 512 MB,
half of the requests at home were visits, and the fares' read grants were evicted along with them.

The account is of two nodes with 12,500 baskets each, on three cores that other work also loaded.

| One node's live heap, of 630 MB | MB |
|---|---|
| Weak identity tables: 1.16 million keys and 0.54 million values | 148 |
| Strings. A date was kept as its text and as an instance | 145 |
| Handles, their tables and weak references | 120 |
| 822,000 `Composite`s, each with an array and two list wrappers | 80 |
| The program's instances, dates and decimals | 50 |
| Versions and their arrays | 45 |

Reading the basket was 29% of the processor time, the network thread 20% and the collector 13%. A request allocated about 200 KB, four fifths of it to decode.
A quarter of the threads' time was a wait for the rest of a basket, since the active sent only 32 objects along.

## The floor

One thread read the 45 journeys of a basket, drawn from 12,500, with no OneHeap. As plain objects that took 14 to 19 µs, nearly all of it waits for memory.
Made anew from one array of bytes for each journey, it took 16 µs. The JDK's parsers alone took 37 to 57 µs. So **bytes are as quick to read as cold objects**, if the parser is our own.

## The design

Nothing changes on the wire or on disk, so there is no level, and old and new nodes store the same bytes.

| Change | Why this way |
|---|---|
| An object with a time or a decimal is *lean*: only its bytes, made here or fetched. A read makes the value anew | Objects of strings alone grow only by half when decoded, and `booking`'s would allocate 16 KB more a request. So those stay as they were |
| A decimal carries its number: 30 bits in its identity hash, and the rest by an index in four bytes of padding. Copies with one number count as one, as strings and times do | It had two weak entries, about 190 bytes, and each visit's 90 entries survived a pause |
| A look-up in a weak identity table hashes nothing | The look-ups before a store had hashed each time, which then could not be marked in its header. This is the root of what a study of web sessions found, whose patch marked times first |
| `ValueText` parses the usual texts from their bytes | A binary form would be quicker and shorter, but would need a level, and two forms of each key |
| A cached handle is weighed once | Its holder weighed it too: 15 KB a basket |
| Past 32 objects, the active goes on within the start's partition, up to 128 | A new object joins its holder's partition, so that tells a part from another session that a scheduled task refers to |
| What a small kept object gains is *adopted*, and what it loses forfeits its uses | A full cache evicted each new search, and took it in only at its third fetch |
| A lean copy counts its own reads, and has the cache look at it after 32 | Noting every use of every object was 4% of the profile, under the mutex |
| What a kept copy comes to refer to joins no group of evicted handles | Each new hold on a train kept 63 dead visitors alive through a pause |

**The price** is that `==` on a `BigDecimal` from the heap now rests on weaving, as it does for a string. Native code and the rest of `java.base` see two objects.
Weak references needed care, since a lean object holds no instance: they now get a stand-in for times and decimals too, and an object stays decoded if one of its values was watched before it was stored.
A decimal that was hashed or locked before its store, and any on a JVM with compact headers, uses the tables as before. A small journey then took 980 bytes, against 1,435 before.

## What each gave

Two nodes with 2,500 baskets and 128 MB of cache each, one run of each row. The machine was overloaded, so only counts are given.

| | Bytes a request | Grants a request |
|---|---|---|
| All | 2,220 | 0.39 |
| Without lean copies, but with carried numbers | 7,150 | 1.06 |
| Without weighing once | 3,190 | 0.84 |
| Without adoption; the run was too short to fill the cache | 2,290 | 0.40 |

Adoption was therefore measured on `Cache` alone, with 1,250 baskets at home, a tenth of the requests for 8,750 others, and a new search in one request of twelve.

| Round trips for a request at home, after 1 and 4.5 minutes | Without | With |
|---|---|---|
| The baskets fit, and visitors fill the rest | 0.49; 0.47 | 0.00; 0.00 |
| They outgrow the cache by about a third | 0.54; 0.98 | 0.03; 0.41 |

A basket now arrives in one round trip, from three or more. Keeping holds out of the groups took the journeys that survive a pause from 49,000 to 14,000, and all survivors from 35 to 28 MB, in one run each.
The parser, the counting of reads and one slot value for each enum constant were not measured apart.

## At full size

At 4649999a, on 32 quiet EPYC cores, with [the first figures](../measurements/shop.md)' command. That commit also ships half of the holds and has a pipelined active, so the gain is not all from this.
The peer was not run again. Every audit passed, and the nodes were still compiling for 17 to 32% of the time.

| `shop` | The first figures | Now | Hazelcast's locks, then |
|---|---|---|---|
| Closed loop, a second | 8,572 / 10,100 / 12,533 | 20,206 / 21,787 / 23,740 | 23,386 / 21,798 / 25,987 |
| Its node CPU, µs | 1,297 / 1,099 / 883 | 396 / 385 / 368 | 349 / 371 / 315 |
| Its p99 of a seat request, ms | 1,876 / 1,647 / 1,434 | 1,712 / 1,434 / 1,180 | 647 / 639 / 518 |
| Its median young pause, ms | 139 / 144 / 137 | 60 / 62 / 49 | 82 / 92 / 83 |
| p99 at 10,000 a second, ms | Fell behind / fell behind / 301 | 23 / 11 / 12 | 53 / 43 / 44 |

**The target of twice the peer is missed.** The nodes now use 8 to 9 of their 12 cores, and a seat request's median is 6 ms against its p99 of over a second. So the closed loop probably waits at the busiest train.
Even with full cores, 380 µs would allow only 32,000. In a small profile, reading the basket is now 13% of that, seat steps 18%, the network thread 19% and the compilers 22%.

| `booking`, 64 threads, 20 s of warm-up, taking turns | With these changes reverted | With them |
|---|---|---|
| Thousands a second | Cut off at 70 s / 121 / 132 | 109 / 127 / 131 |
| Node CPU, µs | - / 82 / 66 | 93 / 76 / 75 |
| Median young pause, ms | - / 30 / 26 | 35 / 33 / 31 |

The rates overlap, and the CPU follows how much the compilers were still at work. The pauses may be 4 ms longer, which these runs cannot settle.

## Wrong guesses

- That garbage displaced the live baskets. It does in the end, and a study had seen it, but here they did not fit on the first second. That study's prototype evicted what a node unlinks, and gained nothing.
- That the engine's visit for each new object, and reads of unsaved objects, were large. All of sharing is 5% of the profile, and a visit was none of it.
- That handles should be slimmed first. Moving their rare fields aside would save about 28 of a journey's 670 bytes.

## Rejected on paper

| Option | Why not |
|---|---|
| Store immutable records inside their holders | A record has an identity and a monitor, so each would need a number and a table. Old nodes could not read it |
| Keep a cold session as one array, with no handles | Each request would pay what a visit does |
| One weak entry for each decimal, in place of two | It keeps one instance for each number, but about 100,000 entries would still survive each pause |
| Tell decimals apart by content and identity hash alone | A million equal prices would have 200 colliding pairs |
| Take a bucket's write lock at once for `putIfAbsent` | It saves one of a birth's three waits, but would recall every reader when the key is present |

## What is left

- A journey is still 670 bytes, of which 235 are data. With six searches a basket takes about 54 KB, and a quarter of them no longer fit 512 MB. Such a node needs `cache.size` of about 700 MB.
- A request allocates about 60 KB, three quarters of it the values that it reads. Each change decodes its object, and the new version survives a pause.
- A `UUID` and an `Optional` still have weak entries. A `UUID` has the same four bytes of padding.
- Each eviction from the main queue makes a weak reference that survives a pause.
