# A backup of an emptied stripe passed as sound (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a stripe started on a kept copy of its first directory, and rightly served no node. `backup` still succeeded. The restored heap served at once, without 196 of 400 entries.
- **Cause:** only nodes' sessions asked whether the stripe had lost its data, and a restore dropped the record of which stripes were in use.
- **Fix:** the file is its own evidence. `backup`, `verify` and `restore` refuse one in which a stripe has had no node, though another has seen it in use.
- **Test:** `KeptDirectoryTest.aBackupOfItIsRefused`.
- **Cost:** `verify` and `backup` read each stripe's state, without its objects, a second time.
