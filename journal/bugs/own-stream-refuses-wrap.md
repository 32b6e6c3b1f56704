# The program's own stream cannot wrap a shared array (open)

- **Found by:** an independent, model-run test of the fix of `own-stream-gets-array-copy`.
- **Shows:** the program's own `OutputStream`, `InputStream` or `Writer` hands its buffer to `ByteBuffer.wrap`, `CharBuffer.wrap` or `new DatagramPacket`. Given a shared array, it throws `UnshareableException`.
- **Cause:** `OwnReceivers.toLend` no longer lends such a stream a copy, so the shared array itself reaches `wrap`, which refuses one.
- **The release, `45bfa442`:** does not have it. It came with `be0d0fb0`.
- **Why it is open:** it was found late, and time ran out.
- **Test:** the open case of this name.
