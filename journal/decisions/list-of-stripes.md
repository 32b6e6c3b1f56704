# Changing the list of stripes while the heap serves

## The problem

The number of stripes was part of each stripe's id, and servers read their addresses once, at the start. So another stripe meant a backup, a stop and a restore.
Moving partitions needs a stripe to move them to, and this entry is about how one comes and goes.

Unless a figure is given, the options below were reasoned, not timed.

## Who spreads the list

| Option | Catch |
|---|---|
| The command tells each stripe | Its death leaves stripes that disagree, and a stripe that was down never hears |
| Every greeting between stripes carries the list | 64 stripes would send about 2 MB a second each, for something that changes once a year |
| **Greetings carry the edition, and the list only to whoever is behind** | One more round trip |

A heap that never changes saves no list, so older data needs no conversion. An added stripe's id has zeros where a founder's has the count, which no earlier id had.

## The file against the saved list

If the saved addresses always won, a stopped heap could no longer be moved by editing its file. If the file always won, a restart with an old file would look for a server
where it no longer is. Neither has a date. So the list remembers the addresses that servers have left, and the file wins unless it names one of those.

A server used to refuse at once a file with the wrong number of stripes. It cannot know now until it has applied its whole log, since a stripe may have gone while it was down.

## From one stripe to two

One stripe has faster rules: speculation, returns that ride behind batches, no floor and no ceiling.

| Option | Catch |
|---|---|
| Switch each rule where it stands | Each of about twenty places needs its own argument for what is under way |
| The command orders a switchover | A lone server has no mirror. The new active is cold. A killed command leaves the switch half done |
| A new view for every change, on every stripe | Simple, but every node declares all its locks each time |
| **The active stands for a new view when it applies the second stripe** | Later changes must be followed within a view |

The check-ins settle what was begun under the old rules, as after any failover. The rules never switch back, since parts and floors may outlive the second stripe.

## On a node

Scans and snapshots wait for every stripe. Counting a new stripe at once would stall them through its first handshakes, so a node dials it first and counts it at the check-in.

A removed stripe's bit stays in the sets that threads keep: of a lock held for hours, or of an open moment. Masking those sets would cost every request something.
So the membership stays as a stub whose lease never ends, if that lease was good at the removal.

A walk of a map's keys takes all 64 fences, and a dispute is marked for all 64 stripes, since a stripe may be added meanwhile. Both are rare.
A `clear` is not, so it visits as many stripes as the heap has ever had. An executor starts serving a new stripe's agenda by itself: otherwise runs that a newer node filed there would die with that node.

## Removing

The first plan had the command check that the stripe was empty, and then edit the list. A move that began between the two would be lost with the stripe.
So the list is first marked as shrinking, and the servers do the checks under that edition.

`oneheap stripes remove` with no argument would remove another stripe each time that it was repeated. It takes the stripe's number.

## What the simulator found

Every seventh seed now adds and removes two spare stripes, and moves a server, among its other faults. The first runs showed:

- A speculation that began on one stripe and ended on two crashed its node. It now falls back to the lock.
- A new address ended the garbage cycle of a one-stripe heap, which then disconnected a node for its late report. Only a change of the number ends a cycle.
- The order that adds the second stripe was never answered, since it ends the view. It is answered once logged, and the command watches the status.
- A stripe that was added on an outdated look at it, after it had been removed, never joined. The command looks after it has read the edition that it edits.

## Under load

One node made transfers among 20,000 accounts, while `oneheap resize` went from one stripe to four and then to two. All processes shared three cores of a busy machine.
Each row is one run. No call threw, and the audits passed.

| Servers | To four | To two | Slowest call while adding | While moving | While removing |
|---|---|---|---|---|---|
| Three in a stripe, on a heap of release 0.1 | 53 s | 31 s | 2.3 s | 1.8 s | 0.3 s |
| One in a stripe | 25 s | 25 s | 0.4 s | 0.7 s | 0.2 s |

Both miss the aim of 0.5 s. In the first, thirteen JVMs starved each other: mirrors applied a record a second late, and an active gave up its role as slow. No run has had enough cores yet.

The first plan gave a new stripe the heaviest partitions. Every partition counts for 64 KiB at least, so stripe 0 kept 7,610 objects against the others' 10,800, and 6 of 400 in a smaller heap.
Taking those nearest the weight that the stripe still needs for each gives 9,994 to 10,006.
