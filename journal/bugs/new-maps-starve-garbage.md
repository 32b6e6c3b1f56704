# new-maps-starve-garbage (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** On several stripes no cycle ended while a program kept making concurrent maps, and the store filled.

**Cause.** Hearing that another stripe's map is live counted as a mark, though a new map's buckets are born marked. So no two rounds of polls agreed.

**Fix.** Only the buckets that are really marked count. A stripe answers no poll before it has followed them.

**Test.** `NewMapsGarbageTest`.
