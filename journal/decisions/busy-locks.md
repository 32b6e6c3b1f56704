# Keeping a site up beside a busy lock

## The problem

A booking service was written on Spring Boot by the manual's recipe. With 900 connections on one train, the customers of 200 other trains went from a median of 4 ms to 9 s.
No lock of theirs was busy. All of Tomcat's threads were waiting for the one train, and neither `synchronized` nor `heap.atomically` could give up.

Sessions added to it. During a payment of 5 s, the same customer's seat map waited 4.8 s for the session's lock, against 3 ms on plain Tomcat.

A faster lock only moves the rate at which this happens. So there are three remedies that do not depend on the lock's speed.

## A time limit for `atomically`

The limit is kept on the thread's strand, with the listed locks, and the call is otherwise the plain one. So it holds whether the body runs in place or is shipped.
In place it behaves as a timed `tryLock` does.

An offer that has left is harder, since its holder may be running it. The options were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| Never ship a timed body | The limit is wanted on exactly the locks that need shipping |
| Throw at the limit | The body could still take effect |
| Send the limit along | It needs a new level and agreeing clocks, and a stuck holder would never answer |
| Have the stripe decline the call at the limit | A declined call that has reached its holder fails its whole run. Under overload those are the oldest calls, so nearly every run would have one |
| **Let 16 offers of a node be under way for a lock, and have the rest wait on the node** | Those give up at no cost. One that has left gets 1 s more, and is then declined by the message that a check-in already uses. The caller throws only on the stripe's saved answer |

## A bound on waiting requests

**Whom to refuse.** The first design refused any request beyond the bound. But that service takes the payment, and then locks the train to confirm the seat.
A 503 there leaves a customer charged with no seat, and invites a second charge. So a request is refused only while a repeat would do nothing twice.
The hooks that tell whether a failed block has set off work now also run for a request that holds no lock.

That has a price: OneHeap cannot tell a query from a payment, so a request that calls any library first is never refused. Such code needs the time limit.
It also meant that every request which had passed a filter of the application's was exempt, since `chain.doFilter` is such a call. The starter's last filter now forgets those.
As a `FilterRegistrationBean` of the lowest precedence it still ran before the application's plain beans, so it is a plain bean too.

A refusal fails the thread's section. Otherwise an `@ExceptionHandler` for all exceptions would let the session's half of a booking be saved without its seat.

**When to refuse.** These too were reasoned, and only the last was built:

| Rule | Why not |
|---|---|
| At once, beyond a count for each lock | A burst of a hundred bookings would meet it, and three busy trains would still take every thread |
| Once the oldest waiter has waited long | A fast lock that is overloaded takes every thread, and no single wait is long |
| Once the count has been too high for a while | If the lock is stuck, every thread has joined its queue by then, and none is left to refuse anybody |
| **One count for the node. Requests beyond it wait outside the lock's queue, and are refused once there has been no room for 1 s** | Those threads come back even if the lock never moves. A lock with few waiters is spared |

Nobody is refused while a stripe is silent, so a failover still only stalls requests.

### What the bound gains by itself

`HotTrain` runs two Spring nodes with 200 threads each. It books 125 times a second on 200 trains, and for 12 s offers one more train 500 bookings a second, which keep its lock for 20 ms each.
It uses no time limit and no unlocked path. These are single runs, with the servers, nodes and load on four cores of a very busy machine.

| The other trains, p50 and p99 in ms | No bound | Bound of 100 |
|---|---|---|
| Normally | 7 and 26 | 7 and 22 |
| In the first 3 s of the rush | 6,789 and 11,698 | 23 and 814 |
| After that | 11,826 and 12,034 | 8 and 62 |
| Over the whole rush | 11,682 and 12,031 | 10 and 711 |

With the bound, 443 requests a second were refused, and every cart and train matched the answers. The run with no bound was stopped before its audit.

**The target of a p99 within twice its normal is missed:** it is 2.8 times once refusals have begun, and 32 times over the rush. The first second is the grace, in which the hot train has every thread. A shorter one would refuse more bursts, and was not tried.
The rest was not profiled. The likely cause is that five times as many requests share those cores.

At four times these rates, with sections of 5 ms, the normal p99 was already 293 ms, and in the rush the others' median was 1.2 s. A refused request still passes the filters and takes its session, so the bound cannot save a node that is short of processors.

## Paths that take no lock

Reading the session from the node's cache could miss a logout for as long as a lease. Looking it up in a snapshot, and reading on outside that, would show half of another request's change,
and let a write under some other lock reach the cart. So the whole dispatch runs in one snapshot, where a write throws and the program's own locks cost nothing either.

Such a request unpacks copies for itself. The objects that a node keeps between a session's requests belong to whoever has the lock.
A filter chain cannot run twice, so a snapshot that must start again gives a 503. The cost of these requests was not measured.
