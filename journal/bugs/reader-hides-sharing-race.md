# A reader was told of a write that raced a sharing

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** The write was lost, both its thread and the sharer returned, and a third thread got the exception as it left a monitor of the graph.
- **Cause:** The sharer left its check to any thread that was inside a member's monitor.
- **Fix:** The sharer always checks. The later check stays for writes that were still under way, unless the sharer has been told.
- **Test:** `SharingMomentIT`.
