# renamed-class-never-ships: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** once a class was listed as renamed, no holder served its sections, so its hot lock kept moving.

**Cause:** a site and a constant went by their class's present name, which the holder looked up as a name in the heap.

**Fix:** it loads them by the present name. **Test:** `RenamedIT`. **Cost:** none.
