# One call's conflict sent all the calls of its run to the hot lock

- **Found by:** a model-run load test on 200 nodes, whose hottest seat map collapsed.
- **Cause:** a stripe refuses a run whole. Its offers came back together, failed together again, and all took the lock. Delegated calls took it at once.
- **Options:** the stripe could refuse one call and save the rest, but later calls have read its writes. It could name the call, which changes the protocol. Running each call alone takes a save for each. None was built.
- **Fix:** for 2 s after a conflict, the holder sets aside each call whose writes the stripe would have to judge, and asks about it in an empty batch (`DoubtfulCalls`). Only a call that conflicts goes back to its caller.
  A delegated call on a busy lock is made once more after a prompt decline.
- **Measured** in the simulator, as grants during four conflicts among 120 threads on 30 nodes. Eight of them are needed.

  | Stripes | Calls | Before | After |
  |---|---|---|---|
  | 1 | Shipped | 62 | 9 |
  | 1 | Shipped, and each caller has read the map | 70 | 31 |
  | 1 | Delegated | 110 | 8 |
  | 4 | Shipped, which random pauses already spread | 8 | 8 |
  | 4 | Shipped, and each caller has read the map | 8 | 14 |
  | 4 | Delegated | 35 | 7 |

  In the second row no offer ran out of tries. The stripe made ten of them into requests for the lock.
- **Cost:** none until a conflict. The first refused run is still done twice. In those 2 s, a call whose caller has read what it changes runs twice, and takes one more save.
  A delegated body that fails on a busy holder runs there twice. No change to the protocol.
- **Test:** `ConflictInRushTest`. It was not run on 200 real nodes.

## A test's set-up had no slack

After this fix, `InitialisersIT` could not get its calls to the holder. By reading, the second try of a declined call took its only caller past nine calls in a row, after which a caller rightly gets the lock.
Its set-up now has the holder make a call in between. Its assertions are unchanged.
