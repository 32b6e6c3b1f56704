# A check of outdated reads missed three kinds of sale (the check is removed)

- **Found** by an independent, model-run test of the fix of [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md).
- **Showed:** a sale was saved after a test of two changed fields, with `sold += seats.size()`, or after a log line that read the field again.
- **Cause:** each field was judged against the other's old value, an increment was not followed through a call, and any new read replaced the test.
- **Fix:** none. These are part of that open bug again.
- **Test:** that bug's.
