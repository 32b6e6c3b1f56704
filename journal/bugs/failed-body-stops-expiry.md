# A failed atomic body stopped other sessions from expiring (fixed)

- **Found by:** a model-run trial of 034860e4 as a new user.
- **Showed:** a new visitor's session was made in a body that threw. Of 30 other visitors' sessions, 18 were still stored 30 s after their timeout of 4 s, and no listener heard of them.
- **Cause:** the body began a page of the `Timetable`. The undo took that page off the list, and the node went on filling it. Any dropped batch could do the same.
- **Fix:** a page is made closed, and opens in the batch that lists it. So whatever drops that batch also closes the page, and the node turns to another. The stored form is the same.
- **Also:** a body keeps each lock that it takes, so a slow one kept its page from every new visitor of the node. A body now files its sessions as its last act, by a [sequel](failed-body-half-ends-session.md).
  The lock of the page's time replaces the node's own lock for turning a page, since a body could have kept the one while it waited for the other.
- **Left:** a body that files several sessions takes their pages in no fixed order, as before. By reading, two such bodies can wait for each other, if their sessions differ in stripe or timeout.
- **Not built:** forgetting the page when a body is undone. That misses a refused batch, and another thread may take the page first.
- **Tests:** `BodiesIT.aSessionThatAFailedBodyBeganLeavesNothing_andOthersStillExpire`, `soDoTheyAfterABodyThatFailsOnceItsSessionIsFiled` and `aSlowBodyThatBeganASessionHoldsUpNoOtherNewVisitor`.
