# The stripe's core

## Answer from saved state only

The active could apply a batch when it logs it, and hold back answers that would show it. That needs
a record of which objects are unsaved, and an undo when a view ends. We apply only saved records
instead. A result is then a function of the log, mirrors run the same code, and a node's stream is
in stamp order with no bookkeeping. The price is that a fetch may return a version that is about to
be replaced, which costs one more invalidation.

One device then covers renewals, welcomes, rejections and the news of an expiry: run this once a
record appended from now on is saved. A no-op is appended only when no other record is on its way.

## A check-in stops reading until it is saved

Work that follows a check-in could be sorted into what may go ahead (batches) and what must wait
(requests, fetches). Leaving the rest of the connection unread keeps the order for free, and costs
one save per connection.

## A return takes effect at once, and holds up the lock

A return that rides behind a batch could stay pending in the holder's grant. But the same node may
ask for the lock again meanwhile, and would look like its holder. So the grant is lowered at once,
and the lock carries a count of returns that still ride.

## Tokens

The first plan put the view in a token's high bits. No split of the bits is comfortable: 40 low bits
last 42 days at 300,000 grants a second, and more leave few views. So the high bits are an era saved
in the log. It is the view's number unless a view has used 2³¹ tokens and opened another era.

## Followers are never listed per node

Listing a node's copies would make its departure exact, and double the hash operations for every
copy. Instead a connection's number is never reused, so its entries can stay behind harmlessly. A
sweep clears one of 512 shards per tick while such entries are a fifth of all.

Grants are listed per node, because a check-in must find those that were not claimed. An expired
node's awaited locks move at once, any other when asked for, and the rest at 4,096 a tick.

## A million claims

The aim was about 200 ms for a new active to take 1,000,000 claims. These are three rounds in one
JVM, with frames encoded beforehand, on a 32-core machine that other builds were loading (load
average about 10). They varied by half from one minute to the next.

| Version | 1 node | 8 nodes | 200 nodes |
|---|---|---|---|
| Look up the holders, check for a conflict, insert | 957, 751, 774 ms | 466, 517, 430 ms | 520, 310, 333 ms |
| List by shard; insert when the shard is next used | 591, 527, 294 ms | 312, 203, 230 ms | 244, 184, 216 ms |

The second row leaves out the deferred inserts. The one tick that did nearly all of them took 38 to
53 ms.

- We guessed at page faults and garbage collection. A pre-touched heap gave about 600 ms with 8
  nodes, and the parallel collector about 400 ms. A profile put over half of the samples on the first
  load in the holders' table: a cache miss for each claim.
- Inserting each node's claims in a tight loop took 250 to 320 ms for that table alone. Sorting them
  by shard first took 145 ms with 8 nodes, but 217 ms with 200, whose lists are too short.
- Deferring the inserts gave up the check for conflicting claims. It was no real defence: the stripe
  does not check batches against locks either.

## What a batch costs

One core with an in-memory disk took 3-field batches on 20,000 sessions of 13 objects, 128 to a pass.
Its thread spent 2.8 to 3.2 µs of CPU and allocated 1.46 KB for each, with the machine's load average
near 100. Of the time in applying, 74% went to the store and 23% to finding the followers. The
three hottest places were cache misses: the store's index, the object, and the followers' table.
Reading, checking and logging the batch were about 3% of the samples, so moving them to the network
threads would gain little.

A profile of the booking benchmark on that machine was too thin to rank anything (135 samples). It
showed only that a quarter of the active's time went to the neighbours of cold sessions.
