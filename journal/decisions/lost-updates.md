# Refusing lost updates

## The problem

A write needs some shared lock, and any will do. A web request always holds its session's, so
`++show.sold` in a controller's own `synchronized` method passed that check. Eight threads on one node
left the counter at about 260 of 1,600, and two nodes at about 520 of 1,000, with no error.

A second fault would have made any cure painful. A batch named only its oldest dependency, and the stripe
refused it if it had refused *any* batch of that node since. 50 refusals of one thread failed others over 1,000 times.

## Options

Only the last was built and measured. The others fail on a case that can be worked out by hand.

| Option | Why not |
|---|---|
| Require the written object's own lock | Breaks correct programs: a session's lock guards its cart |
| Remember each slot's lock, and refuse another | Refuses data that passes between owners, and stores a lock for each slot |
| Compare the object's stamp | Refuses two locks that guard parts of one object |
| A stamp for each slot | Adds 8 bytes to each slot and changes the store's format. It also misses a copy that is refreshed between the read and the write |
| Send the old values | Misses that refresh too, and doubles a batch that replaces long strings |
| **The node judges by what the thread read, and the stripe by a stamp and a checksum** | Chosen |

The node must take part, because only it knows what a thread read. The stripe must too, because a change
may still be on its way. The stripe's decision uses only the log record and saved state, so all servers agree.

A node builds on its own batches before it knows their stamps. So the stripe keeps the stamps of each
node's unconfirmed batches, in snapshots too, and counts only others' changes against a base. A resize
cannot be checked by a few slots, so for that the stamp alone decides.

A batch now names its dependencies, leaving out those that the newest one implies. That is usually one
number or none. The first release's records keep their kind and their range rule, so its logs replay to the same results.

## Wrong guesses

- **That a thread needs no list of its reads.** The first design gave a section one time, which each lock
  that it took moved forward. Any atomic or map call between a read and its write then hid the change.
  Keeping the time fixed instead refuses an object that was taken from a queue inside a section. So each section lists
  the objects that it reads, and a lock vouches only for writes that are made while it is held.
- **That a read shows all that the node has heard.** Inside a call it may show an older moment. So the node
  also compares the version beneath each write with its latest copy. A section also keeps each older version that it
  reads, since the node may never have cached the object, and so has no date for the change.
- **That old copies are harmless to keep.** While a thread held a lock for good, they kept expired web sessions
  from being collected. Within a second they now become bytes, which refer to nothing.
- **That a task's view is its own.** It reads its parent's drafts, so the batch that those become counts as seen.

The list is by object, not by slot, since collections read whole versions. So a section that reads one field,
waits for another thread to change a second under a different lock, and then updates that, is refused.

## What a second look found

About 160 staged races, written apart from this code, found three kinds that were still lost.

**A write that changed nothing** was skipped, so it was never checked: `bits.set(seat)` sold a seat twice. Drafting every
such write would send a batch for each `add` of a present element, and would throw where no lock is held. So it is drafted only if
the section has missed a change to that slot. A JDK method that is lent an array is known by name to fill a range of it.

**A task's read** was not the section's. Dating every object from the first hand-over is simpler, but refuses any section
that logs through an executor and then takes an item from a queue. So each task has a list, and those of finished tasks are merged.

**Any inner lock excused all that came before it**, whoever had held it.

| Option | Why not |
|---|---|
| Excuse only a slot that is read again under the lock | Refuses a blind write under the right lock |
| A grant says when the lock was last used | A busy lock excuses everything, and a failover forgets it |
| An invalidation names the locks | Only the first of several changes sends one |
| Store the locks with each object | A show is written under thousands of sessions' locks |
| **Batches name their locks, and servers keep 8 MiB of that history** | Chosen. It adds no round trip, and mirrors have it too |

The history is finite, so a change can be too old to look up. Refusing then would fail a long job that scans the accounts and later locks each
properly. It passes instead: one JVM would lose that update too.

We had also guessed that copying a thread's locks for each write was cheap. A `putAll` of 20,000 entries holds many locks at once,
and left 400 MB in a 512 MB heap. That showed as a garbage test that failed one run in six, with a full pause or with nothing freed,
because the node judged its heap too large to collect. Writes now share one chain of locks, and new garbage no longer counts.
That uncovered a second cause. G1's cycles stopped once a witness was cleared, but after one short run the next witness was young.
Each run was then a single young pause, 9 s apart, and no handle went. A run now ages its own witness first.

## Reads that the section does not make

Three kinds were left: a read before the section, a read on the other side of a shipped call, and a change too old to look up.
In each, no shared lock of both writers spans the read and the write. One JVM then loses the update too, unless an *unshared* lock spans them.
So that is the case to catch.

| Option for an earlier read | Why not |
|---|---|
| List every thread's unlocked reads | Every read pays, and data that comes back through a queue is refused |
| Treat an unshared lock as the start of the section | A loop in a synchronized method would be one section for good, and refused whenever data passed to it |
| Count each object's last read | `synchronized (show.lock)` reads the object again, and hides the change |
| Follow the value from the read to the write | It passes through methods and fields that the weaver cannot trace |
| **List them under an unshared lock, until the thread next synchronizes** | Chosen. The first read under such a lock takes one turn at the node's mutex |

A shipped call could carry its caller's reads, and its answer the body's. But the caller's node cannot tell which changes in the same run the body saw,
so it would refuse data that was rightly handed over. A thread in an unshared monitor already shipped nothing. That missed static synchronized
methods and explicit locks, which now count too.

No finite history is exact for a change of any age, and refusing the unknown would fail a long job that locks each account properly. Having nodes
name the objects to keep needs a message and still ends at a failover. So batches that leave the history go into a hashed table of stamps, of 4 MiB. It never
refuses the right lock. After 50,000 different pairs of object and lock have changed, it should excuse about one wrong lock in eleven, by calculation.

If both writers hold the same lock, nothing is refused even then: the write looks just like one that ignores the old value.

## Cost

A change to a collection grew by 8 to 15 bytes: an `ArrayList`'s `add` from 22 to 30, and a `HashMap`'s
replacement from 20 to 34. Three fields of a session still take at most 100.

A thread reuses its list of reads, which holds only numbers. The node forgets a change at the first 25 ms tick
with no older section open, and a request stores no new reference in a `Handle` or a `Lock`.

These are two runs each of `./oneheap bench booking --plain --nodes 3 --sessions 20000 --rate 10000`. The machine had 32
cores and a load of 70 to 90 from other work, so the times show only that the cost is not large. All four passed their audits.

| For each request | Before | After |
|---|---|---|
| Bytes on all links | 1,141, 1,141 | 1,180, 1,179 |
| Node CPU, µs | 171, 167 | 176, 180 |
| Server CPU, µs | 120, 120 | 143, 122 |

Under contention most updates under the wrong lock are refused: 167 of 1,600 returned on one node, and 601
of 1,000 on two, and both counters were exact. The 50 refusals of one thread now fail no other.

In the simulator 4,400 seeds passed. The first 400 saved 7,833 racing writes and refused 4,134.
