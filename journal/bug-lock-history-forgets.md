# The servers forgot a change's locks, and excused it

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed across restarts and for changes of any age, but for the limits below.

**How it showed.** A section read a counter, and another node added one under another lock. The servers restarted, or 50,000 batches went by. The section's write under an inner lock was then saved.

**Cause.** A change from before the history began counted as made under the writer's lock. One that had left it was looked up in a hashed table, which knows neither slots nor order.

**Fix.** Snapshots hold the history. And a node names the objects that a slow section has read and may have missed changes to. The active logs those names, so every server keeps the last
change to each of their slots as it leaves the history.

| Other options | Why not |
|---|---|
| Refuse a change from before a restart | Built first. It refused correct sections: see `restart-refuses-right-lock` |
| Refuse whatever is unknown | Fails a correct request on a node that has paused for a second at full load, and a job that scans a million accounts and then locks each |
| Note the slots that each section reads | Every read pays, a collection has no fixed slots, and that list has a limit too |
| The node asks for the locks as it hears of a change | It hears only of the first of many, so it would have to poll, and each poll walks the history |

**What remains.** A name comes too late if its node stalls for 50,000 batches. It is dropped once 32,768 to 65,536 newer ones have come, and a section that has read over 131,072 objects names none of the rest.
The hashed table then decides. `LockHistoryTest` shows that, as expected to fail.

No fix is left for that but a larger limit. Take two runs that differ only in the lock of one old change. The later write must be saved in one and refused in the other, so somebody must remember that lock.
Any slot of any object may be the one, since a stalled node says nothing. So it takes a list of locks for every slot of the heap, and a run's list has hundreds.
With less, the two runs get one verdict. Saving is what one JVM does in both, and refusing fails a correct program.

That shows what a fix costs, and not that there is none. Locks kept for every slot, or refusing whatever is unknown, would each end the loss. Neither has been built for changes past these limits.

**Cost.** A slow section sends a few ids, and the active logs those that are new. Once any is named, each server walks half of its history every 50,000 batches or so.

**Tests.** `ForgottenLockScenariosTest`, `LockHistoryTest`.
