# A long page showed part of a batch (open, if the request has changes)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a controller returned a shared object as 40 KB of JSON, in a request that had changed its session or only recorded an access. 17 of 20 pages had the first coach from before a batch and the last from after it.
- **Cause:** the request saved at the write that might overflow the container's buffer, in the midst of the rendering. A save starts a new moment.
- **Fixed for a request that only reads:** a recorded access is saved at once, and with nothing to save a commit takes no lock inside a call. A request that both records an access and changes its session now saves twice, at most once a minute by default.
- **First try at the rest:** saving in `getWriter` and `getOutputStream`. That made two batches of a short page's one, which two tests of `SessionsIT` forbid.
- **Second try,** in the commit "Hold a page's output back until the changes before it are saved": output waited, up to 16 MiB, for the next flush. That ended this bug and three others, but a model acting as a tester found three worse ones, so it was undone.
  Fifty downloads of 15 MB exhausted a node's 512 MB. Looking for changes at each write made a page of 6,000 copied rows take 28 s, and not 1.6 s. A forward inside a snapshot sent 8,100 bytes of 60,000, as a whole 200.
- **Left to try:** holding output back only inside a moment, within a budget for the whole node.
- **Test:** `ContainersIT.aLongPageShowsOneMoment_ifItsRequestOnlyReads`. `aLongPageShowsOneMoment_thoughItsRequestHasChanges` is expected to fail.

**A slowness at the same place.** A model acting as a tester printed a copied list of 6,000 rows in small writes, on Tomcat, on a busy machine. That took 11.5 to 14 s, against 0.14 s in one write.
From when the buffer may be full until the container commits, each write is a save, and compares every row. It was so before the holding back too. It is not fixed, and has no test.
