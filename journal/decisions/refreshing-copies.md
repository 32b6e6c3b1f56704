# Refreshing a copy

## Patches

One change to a collection of 100,000 made every other node fetch all of it, and a seat map of 2.4 KB
crossed the wire for each seat. The stripe now keeps recent steps, and sends those.

| Option | Verdict |
|---|---|
| One ring of all recent batches | Every batch pays for an index entry, and busy sessions push a large collection's one change out within seconds. Not built |
| A list of change objects for each object | About 100,000 small objects that outlive young collections. Not built |
| **One byte array for each object, begun when a change outdates a copy** | Chosen. A patch is a slice of it, and a node's work on its own data records nothing |

- A node asks for a lock while its own batches are still moving its copy on, so the version that it
  named is gone by the time of the grant. Each batch in a patch therefore carries its stamp, and the
  node skips what it has. Without that the simulator sees a splice applied twice.
- In a profile of `booking`, keeping histories took 3% of the active's core thread, and sending
  patches 1%. Bytes a request fell from 1,284 to 1,072.
- A patch that is longer than a quarter of its object takes the node longer than a copy, by our
  estimate of 100 ns a step. So `hot`, where a round changes a third of the seats, sends copies.

## Followers by runs

A cold session added 13 entries to the table of followers, each with a set of its own once two nodes
had it. Its objects have consecutive serial numbers, so the table now has one entry for each
connection and run of 32. All that hand-offs cause is now about a quarter of the core thread in
`booking`, and the largest part, 9%, is reading and walking cold sessions.

## Invalidating or pushing

A node's stream is ordered, so it must hear that a copy is outdated before it sees anything later.
Changes therefore cannot be merged over time and pushed. A push is just the answer to a fetch that
has not been sent yet, and follows its batch's invalidations.

`fanout` with 200 nodes of 2 threads on 12 cores of a quiet machine, one run each, phases of 4 s.
The variants are in commit `c788fdb`.

| | Invalidate only | Push 63 changes after each fetch | **Push while reads keep pace** |
|---|---|---|---|
| No changes, requests/s | 19,522 | 17,833 | 19,404 |
| 10,000 changes/s | 15,708 | 14,901 | 15,666 |
| The same later, with a frozen reader | 16,803 | 15,784 | 17,032 |
| 100 changes/s, while still compiling | 12,258 | 11,993 | 11,131 |
| Median read at 100 changes/s, ms | 7.6 | 3.5 | 2.9 |
| Median read at 10,000 changes/s, ms | 5.4 | 3.5 | 3.3 |
| p99 age of what was read at 10,000 changes/s, ms | 207 | 334 | 397 |

Throughput does not tell them apart. Pushing halves a steady reader's wait at 100 changes a second.
Pushing only while reads keep pace does that too, and sends nothing extra for an object that changes
far more often than it is read.

The pace was first judged by time alone. A reader that always came just ahead of the next change then looked like
a rare one, and its pushes began by chance. Now they also begin when the fetched version's stamp shows that the reader skipped no change.

None meets the aim of 10%: they lose 12 to 19%. The processors were full, and the phase adds 20,000
reads and up to 10,000 writes a second to 19,000 requests. The ages are upper bounds, since they
include the time for which the starved writer posted nothing.

With 8 nodes of 8 threads, on a busy machine, 10,000 changes a second cost 2% (69,254 against
70,397) and 100 cost 6%, which shows the noise. The p99 age was 17 and 14 ms. With a reader frozen,
all 40,000 changes were saved, with p99 of 4 ms.
