# What a node keeps for an object

## The problem

Three kinds of thread read one object at once: its writer, a thread that took the lock behind the
writer's unsaved batch, and a thread with no lock. Each must see something different, and the last
must never see part of a batch. The common read must cost a few nanoseconds.

## Options

These were weighed on paper, from the figures of an earlier throw-away agent. Only the chosen one
was built.

| Option | Why not |
|---|---|
| Write into the real fields, keep an undo log | Unlocked readers see unsaved writes, and new-then-old across objects |
| A generated class for each version, with typed fields | Fastest in the throw-away agent (1.2 ns against 1.5 ns a read, 120 against 168 bytes). But the core would need generated code to decode and merge, so the simulator could not run it without the weaver, and arrays and collections would need a second mechanism |
| One flat `Object[]`, copied on first write | One element of a 100,000-element list would copy 400 KB |
| **A persistent 64-way tree of slots** | Chosen |

An ordinary object is a single leaf, so it is the flat array. Arrays and collections get cheap
single-slot changes, iterators hold one version for free, and two versions can be compared by
skipping what they share. The price is boxed primitives and one more pointer to follow.

A draft keeps its steps and not just their result. A thread may take a second lock that guards other
fields of the same object, and its draft must then be laid over the newer version.

## Own batches advance the copy

The starting design said that a node's own batch never advances a copy's version, because a recheck
could then say "unchanged" and miss another node's slot. We do advance it, under a stricter
condition: only if the copy is still followed when the acknowledgement arrives. The stream is
ordered, so any other change would have invalidated it first. Any other copy is left untouched and
is replaced whole. A copy is then always exactly a version that the stripe had, which list splices
need, since applying one twice is wrong. It also means that after a failover a session which only
this node wrote is rechecked with a few bytes.

## Dropping a copy races with a push

A grant brings objects unasked. If the node has just evicted one and its drop crosses the push, the
node believes the copy is followed and the stripe does not: stale for ever. The first idea was to
name the version in the drop. That fails for an absent bucket, which returns to stamp 0. So the
stripe answers a drop with an ordinary invalidation, which needs no state on either side.

## The cache hears of reads without a counter

A "referenced" bit would add a load and a branch to every field read. Instead the cache hides the
lock-free version of an object that it is watching, and the next read reports itself by taking the
slow path once.

Wrong guess: two queues would be enough. The first test with a new working set of 70% of the cache
failed, because each object left probation before its second use, and the old set stayed for ever.
A table of recently evicted ids fixed it. [node-speed.md](node-speed.md) has what followed.

## A failure ends the whole section

In the first sketch only the failing call threw. Tracing it showed that the enclosing
`synchronized` would wait out the time limit again, and replace "outcome unknown" with "nothing was
saved", which is false. After a read that timed out, it would publish half of the thread's work. So
the first failure is kept, and every later call and release of that section throws it at once.
