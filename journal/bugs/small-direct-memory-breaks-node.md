# A batch larger than the JVM's direct memory made the node leave

Fixed: `small-direct-memory-breaks-node`.

**How it showed.** Spring Boot's buildpacks allow 10 MiB of direct memory. A batch of 12 MB then ended the node's membership until a restart. Just after a start, 4 MiB was enough.

**Causes.** `Sender` copied a whole frame into one direct buffer, and the decoder gathered an arriving one there too.
`CacheFile` read the agent's jar through a channel, so the JDK kept a direct buffer of 5.8 MB for its thread.

| Option | Verdict |
|---|---|
| Long frames wait on the Java heap everywhere | Many readers of a large object would fill a server's small Java heap |
| Give a node's sockets heap buffers | The JDK then keeps a direct copy for each thread that writes, and a node's threads write for themselves |
| On a node, frames over 64 KiB wait on the Java heap, and pass through pooled direct memory in pieces | Chosen, as `FrameMemory`. Short frames and servers go as before |

The agent streams its jar's checksum, and reads its cache with a `FileInputStream`.

**Test.** `LimitsIT.aNodeWithLittleDirectMemorySendsAndReceivesLongerFrames`.
