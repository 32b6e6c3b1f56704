# Transient fields gave wrong results (`transient-field-goes-stale`)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A cached total stayed old on one node, a running total differed between nodes, and `transient int percent = 100` was 0 on the second.
- **Cause:** A transient field stays on its node, whether or not it is state.
- **The rule:** an unlisted transient field gets data only as a cache, which a method works out from its object. Any other write of data throws, locked or not, and names the line that makes the field shared or local.
  Services, loggers and tools' own fields are left alone.
- **Test:** `LocalStateIT`.
- **Cost:** A program whose transient data is meant to be local has to list it. So has one whose cache is guarded by a flag.

| Tried | Result |
|---|---|
| Sharing every such field | A second node saw `started` and never began its worker, an unlocked cache threw, and a password reached the servers' files |
| Knowing a cache by its values: a first write, of something other than zero | It threw for a total of 0, an empty list, or the loser of a race, so a program passed its tests and failed later. `Fills` knows the write by its place in the code |
| Refusing only under a shared lock | It spared a `started` flag, a hit counter and a memo that are meant for each node. But one that is meant for all has the same code, and went stale in silence. No check can pass the one and refuse the other, so the program has to say |
| Refusing every write but one that follows a test of the field | It passed `if (!isUsed) isUsed = true`, so each node would honour a coupon once |
| The same, and only for a value that comes from the object | Chosen. Refusing only `boolean` would pass `state = 1`, `owner = user` and `usedAt = now`, which are the same flag |

A wrong guess was that a cache always reads its object. `text + "!"` compiles to a constant if `text` is final, and an existing test caught the refusal.

Clearing a field that is no cache is allowed, since no node can have data in it.

**Left:** where a value comes from is read from the few instructions before its store. One that mixes the object's fields with the time or an argument passes as a cache, and each node keeps its first.
