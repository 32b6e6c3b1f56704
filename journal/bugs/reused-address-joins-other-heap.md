# New nodes and backups used another heap at a reused address (fixed)

- **Found** by an independent, model-run reading of other systems' bug reports, then shown on real processes.
- **Showed:** a lost server's address went to another heap's active. Of 6 confirmed sales, 5 were saved there, and `backup` copied that heap and exited with 0.
- **Cause:** a node checked in with the first active that answered, and a command went by the first seed.
- **Fix:** both compare all their seeds' answers, by one rule in `Seeds`: see [choosing-a-heap](../decisions/choosing-a-heap.md). Commands and the console count a server of another heap as down, and `safe-to-stop` no longer counts it as a copy.
- **Cost:** if its seeds are not the names that the servers list, a new node waits for each seed, and up to 2 s for a silent one.
- **Test:** `ChoiceOfHeapTest`, `StripeSurveyTest`.
