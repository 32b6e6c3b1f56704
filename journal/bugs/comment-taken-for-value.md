# A comment after an empty setting became its value (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** with `data.dir =   # set this on each machine`, the server made a directory of that name.
- **Cause:** the pattern took the spaces after `=`, which the comment needs before it.
- **Fix:** it takes them only before a value, so the line is refused as empty.
- **Test:** `ConfigurationTest.aCommentIsNoValue`. **Cost:** none.
