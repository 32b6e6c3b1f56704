# A reader keeps what the block that it waits for needs (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Shows:** a block writes, adds to an unshared counter, and waits for a pool's last connection. Its holder reads the counter and then the written field. It stalls for 5 s, and throws.
- **Why no answer is right:** the counter orders the read after the write, so Java forbids the old value. The block cannot end before the reader gives the connection back, so the new value would be part of an unsaved batch, which `whole` forbids. Waiting never ends. That leaves the exception, which names the remedy.
- **Why it waits first:** the node cannot know that no other connection will come back.
- **Test,** expected to fail: `PoolsIT.norDoesOneThatHasPassedTheSameCounter`.
