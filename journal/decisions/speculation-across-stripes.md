# The seat step across stripes

## The problem

A session and a seat map mostly lie on different stripes, and nothing [speculated](speculation.md) there. A seat took 10 to 18 hops where a change takes 4,
and a cold map moved its lock.

## Options

Only the last was built. Hops are counted from the protocol.

| Option | Hops | Verdict |
|---|---|---|
| Ship, but send the holder its copies ahead, and votes to the lock's stripe | 7 to 15 | Cold maps still move, and a paused holder still stalls everyone |
| Speculate with ordinary parts | 4 | A part keeps its object for a round trip and a save. The busiest map would have about seven at once, and all but one would abort |
| Parts that reserve single slots | 4 | Outcomes come in any order, so an object's stamps would no longer rise. Its copies could hardly ever be given out |
| **Prepare the session's part, and let the map's stripe decide** | 8 | Chosen |

The deciding part is prepared and committed by one record, and its stamp is the highest vote because its node has shown the others.
So the resolver, restores and moves treat it as any commit. A seat takes six frames, and a change two.

Two things did not fit at first.

- The other parts must name it before it has a number, since the node's later batches pass it. They name a ticket.
  A stripe answers a question about a ticket at once, because a node that is cut off from the asker will never send that part.
- What the section has only read on another stripe is checked earlier than the commit. A holder of the lock could change it in between.
  So a part reserves what it has read, too.

## What it gained

In the small runs of [covers.md](covers.md), a seat's median was 2.1 times a change's with covers alone, and 2.3 with this too, in a closed loop.
At a low rate it was 2.0. So these runs show no gain in time. Their saves took tens of milliseconds, and a shipped seat has one save where this has two.
The gain should be in hops on a slow network, and in work on the holder, and neither was measured.

At full size, at 40,000 a second on four stripes, a seat's median was 11.5, 19.5 and 8.8 ms, and a change's 4.9, 10.1 and 4.0.

By the end of the small run, about half of the seats speculated and under one in twenty shipped. The rest took the lock in place, as a map's first uses on a node do.
