# An atomic body deadlocks with a `put` over the turn to add a key's text (open; a fix is left to try)

- **Found** by a model acting as a tester of other fixes.
- **Shows:** `atomically { put(x); put(y); }` beside a plain `put(y)` hung, also on a map of 500 entries that 61f5d626 had filled. That release runs this program. A miss on such a map also takes about 20 ms, against 0.2 ms.
- **Cause:** by reading, the fix of `equal-keys-in-different-buckets` takes its turn inside the key's lock, and an atomic body keeps the turn to its end.
- **Left to try:** walking with no turn in an atomic body, as for `turn-to-add-deadlocks`. Or undoing that walk.
- **Test:** the open case of this name.
