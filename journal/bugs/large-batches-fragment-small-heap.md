# Many large batches stopped a server with a small Java heap (fixed)

- **Found** by a model that was trying to break the fix of `large-batches-at-once`.
- **Showed:** with `-Xmx64m`, four nodes that kept saving legal batches of 6.4 MB ran two servers out of Java heap. So did batches of 11.8 MB with `-Xmx96m` (three runs of three), 16 MB with 128 (two of two), and 32 MB with 256 (one of three).
- **First cause:** the log's cache was 32 MB on any heap, and now takes a sixteenth of a small one. A long record is joined once, and not by doubling. A heap under 96 MB accepts smaller batches.
- **Second cause:** a full collection left about 100 of 256 MB in use, and allocation still failed. G1 on Java 17 does not move large arrays, so its free regions lie apart.
- **Fix:** a heap under 1 GB, where a batch can take more than a sixteenth, gets the serial collector unless the operator names another. No server stopped in four runs at 96 and 256 MB. The limits on batches and objects now go by `MaxHeapSize`, so the collector does not change them.
- **Not chosen:** accepting only a sixteenth of a small heap, which refuses batches that are saved today.
- **Wrong guess:** the case's first control passed under the serial collector only because `maxMemory` is 3% smaller there, so all 48 batches were refused as too large. The case now requires that some are saved.
- **Test:** the case of this name, and `ServerJvmTest`.
- **Cost:** a full collection of such a heap stops the server, where G1 worked beside it; the pause was not measured. Without `-XX:MaxDirectMemorySize`, its default capacity is 3% smaller.
