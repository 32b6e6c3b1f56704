# A shipped section was saved without its request's copied attribute

- **Found** by a review of the design, which listed the ways by which drafts leave a thread. There were six, and two told the listeners.
- **Showed:** a request added a seat to a copied cart, took it under a hot lock, and its node halted. With shipping off the cart had 101 seats of 101 sold. With it on, 100 of 101, in both of two runs.
  A bare listener also missed 300 of 300 downgrades, and 300 of 300 delegated calls.
- **Cause:** each exit had to remember each hook by itself.
- **Fix:** `Publication` is the only way out. It flushes the additions and then the listeners, and afterwards tells the listeners how it went. A call flushes before it is made, since its holder cannot. If it is declined, what the listeners wrote stays among the drafts.
  `Section` has a checked stage in place of two flags.

A listener may need a lock that its thread lacks: the index of logins, or a session that it does not hold. Leaving that lock publishes. In place that is harmless, since the section has run by then. Before a call it would save the cart without the seat.

| Option | Result |
|---|---|
| Keep every section of a request with copies in place | Not built. Its hot lock would collapse |
| Run the listeners as an atomic body, and keep their locks over the call | Not built. After a decline the thread would wait for the hot lock while it kept them, and listeners act differently in such a body |
| Ask the listeners first (`needsOtherLocks`), and stay in place only then | Chosen. A request holds its session's lock, so it still ships |

- **Cost:** a request with copies compares them once more for each offer. A node with no listener tests one list. Neither was timed.
- **Tests:** `ExitsIT` takes nine exits against each hook. The case `shipped-section-drops-copy` halts a Spring node, and requires that its section was shipped.
