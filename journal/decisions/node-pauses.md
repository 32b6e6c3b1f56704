# Shortening a node's young collections

## The problem

In an open loop `booking` lost its p99 above 25,000 requests a second, though it served over 100,000.
The slow seconds were those in which a node paused. A young collection took 70 to 90 ms, because about
790,000 objects survived it and 45,000 cards were dirty. Other nodes wait for a paused node's locks, so
pausing for 0.5% of the time was enough. A node runs in the application's JVM, so we cannot choose its collector.

The aim became a rule: a request leaves no object alive, and stores no reference in an old one.
`oneheap bench booking --survivors` counts what breaks it.

## What survived, and the cure for each

A prototype tried the cures in turn, at 150,000 requests a second, in single runs. They work only together.

| What survived | Cure | Pause, ms |
|---|---|---|
| | None | 90 |
| Other nodes' sessions, admitted by chance | A short probation, and a budget for admissions | 55 |
| Their decoded strings and numbers | Read each value from the bytes | 62 |
| A weak reference for each evicted handle | One for 128 handles | 42 |
| A new version of each session that changed | Store numbers in place, and keep the `Lock` | 30 |
| Young references in old handles and locks | Tables by id, modes as numbers, and a flag to close a handle | 23 |

The prototype was unsound in four ways, and those decided the design.

**It changed versions in place.** Drafts, the lost-update check, waiters and collections all hold versions, and rely
on their never changing. Now `Slots` stays immutable, and a `MutableCopy` takes the numbers. It gives out one slot with
no lock, or builds a version under the mutex. A moment loads the number and then checks the handle's stamp, which a
writer raises first. An object that is ever read whole goes back to plain versions, so collections, volatiles and
`wait` need no special case.

**Its cells leaked through boxed fields.** A slot's place now holds the `MutableCopy` itself, which no getter returns.

**An array that outlived its handle got a twin.** An array's entry in `Identities` holds its handle, and so would keep a whole
group alive. It now lets go only while the handle is in a group, and the table of handles keeps the entry meanwhile.
If the array is still alive, its id is still reported as held, and a new handle adopts it.

**A fixed six uses shut out a slowly used working set.** Uses now count for as long as the eviction is remembered, and
three are enough while a budget lasts. Decoding is a separate decision: it pays only for a copy that is read often, so
it needs six uses close together.

## Results

These are three alternating runs on an idle 32-core machine, before and after. Both builds already had the tables by id, and kept the `Lock`.
The command was `./oneheap bench booking --threads 96 --rate 100000,150000 --seconds 10 --warm-up 28 --server-cpus 0-7 --node-cpus 8-19`.

| At 150,000 offered | Before | After |
|---|---|---|
| Median pause, ms | 95, 103, 94 | 51, 64, 52 |
| Time paused, % | 1.37, 1.64, 1.78 | 0.95, 0.75, 0.96 |
| Surviving each, MB | 76, 80, 68 | 42, 44, 44 |
| Bytes for each request | 1,172, 1,170, 1,165 | 1,213, 1,212, 1,215 |
| Node CPU for each request, µs | 80, 76, 96 | 103, 105, 85 |

The warm-up was too short: it ended with the nodes still compiling, neither build held the rate, and the runs say nothing about p99.
The CPU may have got worse. Two suspects were removed afterwards and not timed again: the read of a number in place was inlined into
every field's read, and the main queue counted six uses.

With 4 nodes and 50,000 sessions, the objects that survive their first collection fell from 647,000 to 117,000, with collections about
two and a half times as far apart. The count is a sample, and may be high: it showed 10,000 weak references
where a histogram of a smaller run had 2,300. The prototype reached 31,000, with 8 nodes and an exact count. What is left:

- What the warm-up made. G1 moves a survivor up to 15 times, so each session's `MutableCopy` is moved for minutes. In the runs above
  about half of the surviving bytes were older than one collection.
- An entry in `Identities` for each visiting array.
- Groups that a cached copy keeps alive, when only part of a session stays.
- Evicted copies that the lost-update check keeps while an older section is open, and new versions of arrays of over 64 elements.

`spill` with 30,000 sessions hit 64.8% against 65.1% before, where the best fixed choice has 71%. Its pauses fell from 53 and 77 ms to 19 and 14,
in single runs on a busy machine. Its live heap grew by 1.5 to 1.6 times the cap of 28 MB, before and after.

## Rejected

| Option | Why not |
|---|---|
| Groups that are never broken up | Pauses of 50 to 60 ms. A few live handles kept a fifth of all evicted sessions |
| A young generation of 192 MB | Pauses of 9 to 19 ms, five times as often, and a p99 of 25 ms |
| Generational ZGC | No pauses, but 105 µs a request where G1 took 65, and a p99 of 30 to 140 ms |
| Every copy as bytes | Three times as many collections, and 192,000 a second in a closed loop against 233,000 |
| Caching every session | Pauses of 54 to 74 ms as they were decoded, and no more throughput |
| Generated typed fields | They save under 2 µs of 50 |
| Copies off the heap, or one cache entry for a session | Copies are 8% of a node's CPU, and groups already spare the collector |
| No entry in `Identities` for an array that never escapes | It saves about 4 ms, and needs an escape analysis in the weaver |
| Decoding in a full cache only after uses 200 ms apart | `spill` hit 61.0% with it and 61.7% without |

All but the last were measured on the prototype, or weighed on paper.

## Wrong guesses

- That a handle's version could change whenever its content did not. Decoding a copy made a waiter see a change that
  nobody had woken it for, which the simulator caught. A pinned copy is no longer decoded.
- That one bar suits every handle. Evicting part of a session cost it six more misses, and `spill` three points. Commit a750fe4c let a
  handle that had lasted back in after three uses; with one, half as much again survived. That was taken out again: rarely used objects
  then displaced one another (3,145 in `CacheTest`, against a limit of 2,500), which is what makes pauses long. So those three points are still to win.
- That counting to six uses was free. Each counted use takes the mutex once for each object, and every round of the main
  queue started the count again. It stops at three there.

## Strings and ==

Reading each value from the bytes made `letter.text == letter.text` false. These were weighed on paper.

| Option | Against |
|---|---|
| Keep the decoded string | That is what made pauses long |
| `intern` each read | A weak table entry for each, which every young collection visits |
| A ring of recent strings | Right only until the ring turns |
| Compare all strings by content | It changes code that shares nothing, such as a `new String` sentinel |
| **Mark each decoded string, and compare by content if either is marked** | Chosen. The mark is a state of the string's two hash fields that the JDK never makes, so decoding also hashes |

Libraries and `IdentityHashMap` still see two strings. A box has no spare field, so two reads of a large `Long` may still differ under `==`.
