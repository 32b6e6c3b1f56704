# A call on many entries said "not saved" after it had saved some (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** a node was paused past its lease during `replaceAll`. It got a plain `LeaseExpiredException`, and the manual's retry loop raised 68 of 3,000 prices twice.
- **Cause:** each batch of the call is an outermost section, and only a section knew what it had saved.
- **Fix:** `ManySaves` runs such calls of maps, sets, skip lists and caches, and corrects the exception if the thread has saved since the call began. The check of the promises accepts that claim from its cache's `clear`.
- **Test:** `BulkCallsIT`.
- **Cost:** a caller is told to look where it was told to repeat.
