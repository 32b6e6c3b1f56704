# A restore that is killed at its very end cannot be repeated (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** killed between the first snapshot's rename and the last identity's, the repeat says that the directory already holds a server's files. Nothing is lost, and an empty directory works.
- **Cause:** stripes are finished one by one, with no note of an unfinished restore.
- **Fix:** a repeat first clears the directory, if a stripe lacks its identity, or a local cluster its `cluster.properties`, and no stripe has more than the restored snapshot.
- **Not chosen:** a mark that is written first and removed last. It could outlive the restore, and let a later one clear a heap in use.
- **Cost:** none known.
- **Test:** the case of this name.
