# A lone server trusted an old list of holders (fixed)

**Found** by reading the [list of holders](../decisions/held-records.md), and then shown by a scripted test. No release had it.

- **Showed:** a stripe of one server was restarted on an older copy of its directory. It granted a lock at once that a missing node still had.
- **Cause:** its own vote counted as two in good standing, so it took the list on its disk to be whole.
- **Fix:** it doubts the list after each start, as three servers do after they have all restarted.
- **Cost:** after a restart its free locks wait for every node, as they did before there was a list.
- **Test:** `KnownGrantsTest.aLoneServerDoesNotTrustTheListOnItsDisk`.
