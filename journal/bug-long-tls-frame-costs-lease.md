# A long frame over TLS cost its node the lease

Fixed.

- **Showed:** eight nodes with `-XX:TieredStopAtLevel=1` each published 50 MB over TLS on a busy machine, and six got `LeaseExpiredException`.
- **Cause:** `Sender` encrypted a whole frame before it wrote a byte of it. Bytes that are arriving keep a node alive, but none arrived. Without the JIT's cipher instructions, that took more than a lease.
- **Fix:** a long frame is gathered, encrypted and written 256 KB at a time. It also no longer needs two direct buffers of its own size.
- **Test:** `SenderTest`. In the same run with the fix, all eight were saved (one run each way).
