# A node's batches and calls over several stripes

The problem: a node took for granted that results come in one order, that a dependent batch can be
refused along with the one before it, and that its own batch is the newest thing that a copy has. None
of that holds when a batch has parts on several stripes.

## Wait, and don't pipeline

A stripe can refuse a dependent batch only if it has the earlier one too. The choices were to send
dependent batches anyway, with all the earlier participants, to queue and merge them on the node, or to
have the thread wait before it publishes. We wait. Then no batch is ever published and unsent, and a
retry needs no care for what lies behind it. The cost is that one lock passes one such batch for each
round trip and save. Hot locks are shipped, and their runs gather calls, so they don't pay it.

## When a part reaches the copies

Any stripe's `decided` settles the batch, so that a node which is cut off from one participant frees its
locks on the others. Our first plan folded every share in at that moment. But the silent stripe's stream
may still hold a copy from before the part, and the stripe never invalidates the writer's own. So each
share waits for its own stripe's answer, and its objects are read by nobody until then.

An outdated copy remembers the last moment that it suits, which was the stream's position. Between a
vote and the outcome the stream can pass the batch's stamp, so that is now cut back when the stamp is known.

A retry has new numbers, and so would confirm this node's earlier batches on the same object. The
stripe would then take them for another node's, and refuse a lost update that is none. Waiting until the
objects have no overlay at all avoids that, but a busy object never has none. So the node holds
its confirmations back until such a batch is settled.

## Round trips of a seat step

`ShippingScenariosTest` counts them, with a save as one. One stripe takes 3, with the session's new version.

| Over two stripes | Until the answer | Reading the session and its cart afterwards |
|---|---|---|
| As first built | 5 | 2 |
| Asking for all that the receipt names | 5 | 1 |

- The answer leaves when the outcome reaches the lock's stripe. Waiting until that is saved would make it 6.
  It is safe because the prepared run has claimed the call, and the outcome is a fact about all its parts.
- The caller first asked again for what the call had needed. That missed the cart: the holder's fetch
  of the session brings it along, so the holder never reports it as lacking. The receipt's list of writes is exact.
- The holder asks for copies and for the floor in one trip, as the call arrives. A body that waited would hold up
  every caller, so a call waits in a queue until it is ready.
- Calls get ready in order. Each raises the executor's floor, and a call that was passed would have to ask again.
  A call is passed only after 50 ms, so that a silent stripe stalls just its own callers.

Not built: the caller's stripe could push the session to the holder and save the fetch, but it does not
know the holder. Carrying new objects in the call would save two round trips where there are any. A seat step has none.

An executor's floor rises with its own runs, so after each the waiting calls ask their stripes again. On paper that
fits within the next run's save. We have not timed it.

## A mistake that random runs missed

The stripe told a waiting caller of its expiry as soon as its last part was decided, one step before that
run's answers were saved. The caller would have repeated a call that had taken effect. About 2,400 seeds on
two to four stripes did not show it, and the first scripted test of an expiring caller did: `RunPartsTest`.
