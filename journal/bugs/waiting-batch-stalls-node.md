# A large batch that waited for copies was checked at every wake-up

Fixed. That it caused the stall below is inferred from the record, which has no stack of that time.

- **Found by:** a deck of only `move` and `move-and-kill-source`, at c8f145dce: four stripes, seed 63000001, `PACE=2400`, on four cores where it needs eight. It broke `quiet`, `timeout` and `failover`, in one of its seven faults. The node with a cache of 1 MB began its write of 40,000 elements 2 s before a hand-over. From the hand-over it did almost nothing for 10 s, until that write timed out. Its process was running. It did not check in with the source or the target, and both expired it. No answer was wrong.
- **Cause:** while a stripe is out of touch, as after a hand-over, a release first waits for good copies of what it has written. It checks its drafts beforehand, since a doomed batch need not wait. But each copy that came to the node woke it, and it checked all its drafts again, under the core's mutex. In the simulator, 20 fetches by another thread allocated 146 MB more beside a waiting write of 50,000 elements.
- **Fix:** only a call that has not yet waited makes that check. The one that decides still comes as the batch leaves.
- **Cost:** a batch that is doomed only during its wait, or that had already waited for something else, is refused when its copies have come, or times out. Nothing is saved either way.
- **What remains:** a release that waits for a stripe where it holds no lock may encode its drafts again at each wake-up. Copies do not wake it.
- **Test:** `WaitingBatchScenariosTest`, which fails without the fix. The same deck then kept every promise in four faults, which says little: the stall needs a large write at a hand-over.
