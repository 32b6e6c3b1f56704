# New sessions are refused before the heap is full

## The problem

A booking service was run as a new user would run it. Idle sessions filled the store, and then logins, searches and holds got a 500.
So did a booking, after its payment call. `status` warned, but the node's health said `UP`. A full store refuses every batch that grows it, whoever sends it.

## The options

| Option | Verdict |
|---|---|
| The server refuses batches that create objects from 90% | No: a booking creates objects too. The server cannot tell a session from a ticket |
| A flag on a batch, "refuse me first" | No: it changes the log's format, and the refusal comes after the work. A rush would still send a batch for each refused visitor |
| A limit on the number of sessions | No: sessions differ a thousandfold in size, and an operator would have to guess it |
| **The stripe tells nodes how full it is, and the starter refuses** | Chosen. A refusal costs no message, and comes before the session exists |

The share goes with each renewal's answer, from 80% on and at level 3. Neither side keeps anything across connections, so a failover or a new node needs no rule of its own.
A heap with room sends nothing more than before.

## The thresholds

- **90%** is above seven eighths, where the collector hurries and makes nodes let go of garbage. A lower mark would refuse visitors for garbage that nobody is asked to free.
- **95% for a request that has already done something.** A stateless booking may begin a session only for its receipt, after the payment. Always admitting such requests was rejected:
  a page that queries a database and then renders a CSRF token looks the same, and a crawler would fill the heap with those. The test is the one that turns requests away from a busy lock.
- **A request that came with a live session is never refused,** or a login that migrates its session would be.
- The 503 has no `Retry-After`, since nobody knows when there will be room.

## Health

`DOWN` or `OUT_OF_SERVICE` would take every node out of its balancer at once, and fail the very bookings that the room is kept for. So the indicator has a status of its own, `NEARLY_FULL`, which Spring leaves out of the sum.

## The test

`FullHeapIT` fills 16 MB with idle sessions on three servers. A customer then books before and after the active is killed, and on a node that has just started, while strangers get a 503. Expiry opens the site again.

## What is left

- A node's figure is up to a quarter of a second old. A store that can grow by a tenth in that time can still fill.
- Only sessions are held back. A cache, a queue, or the growth of existing sessions can take the last tenth.
- From 95%, a request that pays first and begins its session afterwards gets the 503, with its booking saved.
