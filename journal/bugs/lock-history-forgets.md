# The servers forgot a change's locks, and excused it

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. This page tells of the first fix, and of what it left. [rule-object-header.md](../decisions/rule-object-header.md) tells how that ended.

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

**What that left.** A name comes too late if its node stalls for 50,000 batches. It is dropped once 32,768 to 65,536 newer ones have come, and a section that has read over 131,072 objects names none of the rest.
The hashed table then decides.

We argued that no fix was left but a larger limit. Take two runs that differ only in the lock of one old change. The later write must be saved in one and refused in the other, so somebody must remember that lock.
Any slot of any object may be the one, since a stalled node says nothing. So it takes a list of locks for every slot of the heap, and a run's list has hundreds.
With less, the two runs get one verdict. Saving is what one JVM does in both, and refusing fails a correct program.

Two refusals were then built for changes past these limits, and both lost.

| Attempt | Result |
|---|---|
| Refuse whatever is unknown | It ends the loss, but refuses every write under the right lock there too, as three tests of `LockHistoryTest` that promise otherwise showed |
| Refuse if the object's last change surely lacked the lock: the commit "Try judging a forgotten change by its object's last one" | Of 1,000 wrong writes it caught 1,000 after 200,000 batches, 176 after a million and none after five million. Of 1,000 right ones, to objects whose parts have two locks, it refused 977, 174 and none |

So each fails a right program as often as it stops a wrong one, which loses its update in one JVM too.

**Cost.** A slow section sends a few ids, and the active logs those that are new. Once any is named, each server walks half of its history every 50,000 batches or so.

**Tests.** `ForgottenLockScenariosTest`, `LockHistoryTest`.

**Wrong guess.** That only a lock for every slot of the heap would do. A refusal saves nothing and says so, which a loss does not. So it is enough to know the usual case, one lock for a whole object, and to refuse the rest.
