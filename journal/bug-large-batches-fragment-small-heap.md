# Many large batches stop a server with a small Java heap (open; a fix is left to try)

- **Showed:** with `-Xmx64m`, four nodes that kept saving legal batches of 6.4 MB ran two servers out of Java heap. So do batches of 11.8 MB with `-Xmx96m`.
- **Done:** the log's cache was 32 MB on any heap, and now takes a sixteenth of a small one. A long record is joined once, and not by doubling. A heap under 96 MB accepts smaller batches. That ends the first input.
- **Cause of the rest:** a full collection left about 40 of 96 MB in use, and allocation still failed. G1 on Java 17 does not move large arrays, so its free regions lie apart. With the serial collector the same load passed.
- **Left to try:** starting small servers with a compacting collector, or accepting only a sixteenth of a small heap. The second refuses batches that are saved today. A default heap is far larger than any batch.
- **Test:** the open case of this name, which failed in two runs of three.
