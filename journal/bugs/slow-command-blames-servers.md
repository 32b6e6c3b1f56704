# A command on a busy machine said that a serving heap was down (fixed)

- **Found** by running `StripeCommandsIT` on two cores, half of whose time was taken away, after it had failed once in CI. CI's message was not kept, so it may have had another cause.
- **Showed:** in three runs of four, with TLS: "No server is active, so the heap is not serving", with a time-out for each server. In the fourth, the server that had just been started handed the role of active back. The test now allows that if the server says that it was the slow one.
- **Cause:** a server had 2 s to answer, counted from before the command's JVM loaded and ran its first handshake.
- **Fix:** a link's time starts once it is open. Each wait for the server before then has the same limit.
- **Test:** `OperatorLinkTest`.
- **Cost:** a server that is slow at every step holds a command for a few times its limit. A silent one takes as long as before.
