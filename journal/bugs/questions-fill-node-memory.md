# A large write under many locks ran its node out of memory (open)

In [a deck of faults](../measurements/promises-with-early-hand-offs.md), a node with 500 MB of Java heap and a cache of 1 MB threw `OutOfMemoryError` as it sent a batch, and left the heap.
Nothing saved was lost. The batch filled a `long[40_000]` and wrote 1,200 small objects, in `heap.atomically` on 101 locks. Its changes take 320 KB.

**The likely cause** comes from the stack trace and the code, and was not reproduced. The error was thrown as `Premises.write` wrote the locks of the `unseen` changes.
If a node no longer has the version that a section read, `ObjectCheck.askStripe` asks the stripe about each written slot. Each question has its own boxed list of all the held locks.
That makes four million numbers here, which are encoded twice.

| Evidence | |
|---|---|
| That node sent bursts of 21 to 42 MB in 2 s, four times. It usually sends under 1 MB | The last began as its connections were being reset |
| Only the node with the cache of 1 MB does so | The one with 300 KB makes no large batches |
| Five earlier records have such bursts, and 034860e4 asks in the same way | So the early hand-offs did not bring it. No earlier node ran out of memory |
| The same node of another run had 36 MB live, after 13 minutes | So it is probably no leak |

Why this batch needed all 500 MB is not known. No test is expected to fail for it.
Sharing one list among an object's questions would save most of the memory. Sending the list once needs a change to the protocol.
