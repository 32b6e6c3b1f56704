# wild-stamps (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A faulty node's stamps, each within the allowed jump, took the saved ceiling to overflow. One jump was enough to shut healthy nodes out of other stripes.

**Cause.** The bound was on each jump, from a point that differs between stripes.

**Fix.** One limit holds for every stripe: 65,536 for each millisecond since 1970. Floors and replies that pass between nodes are checked too.
If a faulty node puts a stripe at the limit, another stripe refuses the stamps that follow only for as long as its date is behind.

**Test.** `WildStampsTest`.

**Not chosen.** A fixed limit, since a stripe at its edge stays there. Asking the stripe that gave a stamp, which is new protocol.
