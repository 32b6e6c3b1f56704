# A store of 64 MB filled during the check of the promises (the load's own data)

- **Found** by an independent, model-run check at a2f75bcf, on one stripe with TLS, with seed 729593.
- **Showed:** after about 2 million calls, writes were refused for lack of room, and the deck ended ten faults early.
- **Cause:** the load, and not the product. Its ledgers, bookings, seat maps and carts must all last until the final audit, so its live data only grows. Seat maps alone add 0.6 MB a minute, at any pace.

The same seed was run again at 79a9d6d7, without TLS and at `PACE=200`, with the active's metrics read every 3 s.

| When | Store | What it shows |
|---|---|---|
| At the start | 2 MB | |
| After 7 minutes, just after a cycle | 24 MB | It had been 34 MB half a minute before. Garbage came at about 0.3 MB a second, and waited through graces and failovers |
| After 15 minutes | 38 MB | |
| After 25 minutes | 57 MB | `full-store` waited for it to fall under 48 MB, and so broke `freed` |
| After 1.95 million calls, with every node gone | 58.7 MB of 67.1, in 273,253 objects | Cycles had nothing more to free |
| Within 10 s of removing the roots | 8 objects | Nothing had leaked |

- **A wrong guess:** that failovers, which abandon cycles, starve the collector. A cycle could take half a minute to come, and each then caught up.
- **Fix:** a store has 64 MB and its share of 192 MB more. So that the room hides no garbage, `freed` now fails if a store later shrinks by 62 MB, which is all the room that the old one ever had.
  After `full-store` it must come within 16 MB of its size before. A store that is nearly full breaks `freed` too.
- **Not chosen:** dropping old bookings and seat maps during the run. The final heap could then no longer show that their writes were saved.
- **Test:** the judge's self-test has a store with 190 MB of garbage.
