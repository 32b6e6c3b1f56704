# A long frame over TLS cost its node the lease

**Found** by a model while fixing or testing other bugs.

Fixed.

- **Showed:** eight nodes with `-XX:TieredStopAtLevel=1` each published 50 MB over TLS on a busy machine, and six got `LeaseExpiredException`.
- **Cause:** `Sender` encrypted a whole frame before it wrote a byte of it. Bytes that are arriving keep a node alive, but none arrived. Without the JIT's cipher instructions, that took more than a lease.
- **Fix:** a long frame is encrypted and written 512 KB at a time.
- **Test:** `SenderTest`. In the same run with the fix, all eight were saved (one run each way).
- **Wrong first fix:** it took each piece from the frame's array, which so stayed on the Java heap until its last byte had left. [Many readers of a large object](many-readers-fill-java-heap.md) then stopped a small server. The frame again moves off that heap at once.
