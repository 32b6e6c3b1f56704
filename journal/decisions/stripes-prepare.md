# A stripe's part of a batch

The problem: a stripe must promise to apply changes later, at a stamp that it does not know yet,
while it goes on with other work. Everything in the store and the core assumed that stamps rise
through the log.

## One part at a time on an object

A vote could be given while other parts on the same object are undecided. Then a check of sizes or
bases at the vote says nothing about the moment of applying, and an object's versions can arrive out
of order. Refusing the second part makes every check final. It costs little, because writers that
share a lock never meet: the lock waits for the outcome. Only writers under different locks do.

The active decides who meets whom when it logs, not when it applies. A part that is logged and not
yet saved must already keep batches out, and mirrors learn the verdict from a flag in the record.
Our first plan let the saved state refuse the second part. But each doomed part would then hold its
objects until it was saved, and a stream of them could keep a waiting batch out for ever. For the
same reason a part is refused if it meets a batch that is waiting.

A one-stripe batch cannot be refused in that way, since later batches may depend on it. It is held
back, unlogged. To the rest of the core it counts as logged, so a return rides behind it as usual.
Dropping it when its connection ends looked simpler, but a return that rode behind it would then wait
for ever if the node never came back. So only an expiry drops it, and frees those returns.

Two nodes can wait for each other: each has a part queued behind a batch that the other's part holds
back. We add nothing for that. The resolver's first question aborts one of them after 100 ms.

## Stamps out of order

A part is applied at the batch's stamp, after batches with higher ones. The other choice, a second
local stamp, needs both stamps on every version and in every moment.

The past and the lock history are searched backwards until a stamp is low enough. Each entry now also
has the highest stamp so far, and the search stops on that. It costs one byte for each note in the
past, and one number for each batch in the history. Patches and open snapshots needed nothing, because
they go by object, and each object's stamps still rise.

We first thought that equal stamps on different stripes were harmless. They are not: a stripe tells a
node's own change from another's by its stamp, and a committed part brings a foreign stamp. So each
stripe gives only stamps that equal its index, modulo the number of stripes.

## What the first design missed

- A stripe that has applied its part can show a reference to an object that another stripe has yet to
  create. A batch that stores it there would be refused as collected. So the objects of undecided
  parts count as present, as other stripes' objects do.
- A node that expired while its part was undecided would never hear the outcome. It could then never
  tell the other stripes to forget, or would tell them too early and tear the batch. The news of an
  expiry now waits for the node's parts. The price is that it cannot rejoin while another participant
  is down. The alternative was for stripes to ask before they forget, which costs a logged question
  for each commit. We keep that only for writers whose results are forgotten.
- A scan must wait for a part that adds the map's first entry to a bucket, which no index shows yet.
  It waits only for parts that were prepared when it came, or a busy map would starve it.

## How long to wait before asking

A question aborts a batch whose other part is still on its way. A part does not say which attempt it
is, so the stripe keeps a wait for each node and doubles it with each abort. Halving it after each
quick commit would starve a node that has one slow link and one fast one. So it falls back only after
four leases with no abort. With a link 500 ms slow, the fourth attempt is prepared (`ResolverTest`).

The first wait of 100 ms is a guess: far above a save, and short enough to end the deadlock above.
