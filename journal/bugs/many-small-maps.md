# many-small-maps (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** Maps of one entry filled the servers' Java heap at two thirds of the objects that it was said to have room for.

**Cause.** A map's place in `MapIndex` takes about 250 bytes, and only objects were counted.

**Fix.** A map with entries counts as four more objects. A store that is over the new count still opens, and refuses to grow.

**Test.** `JavaHeapTest`.
