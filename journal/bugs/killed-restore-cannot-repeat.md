# A restore that is killed at its very end cannot be repeated (open)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** killed between the first snapshot's rename and the last identity's, the repeat says that the directory already holds a server's files. Nothing is lost, and an empty directory works.
- **Cause:** stripes are finished one by one, with no note of an unfinished restore.
- **Fix:** none yet. A mark that is written first and removed last would let the repeat clear the directory.
- **Test:** the open case of this name.
