# A server ends if its overflow file meets a full disk (open)

- **Found by:** an independent, model-run test of the core.
- **Shows:** all objects of a nearly full store change during a snapshot, with 60 MB of disk left. One server ended, and then two, which stopped the stripe until they were restarted. Nothing was lost.
- **Cause:** `DirectMemory` passes on its failure to map the file.
- **Left to try:** give up the snapshot, which frees the old versions.
- **Test:** none yet.
