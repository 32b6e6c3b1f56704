# A rendering can read two moments (a limit)

- **Found** while fixing [rendering-misses-saved-change](rendering-misses-saved-change.md), which causes it.
- **Shows:** a rendering reads `free`, one batch changes `free` and `sold`, and the rendering calls a synchronized getter for `sold`. It prints the old `free` and the new `sold`.
  That takes a rendering that is not [sealed](../decisions/rule-sealed-renderings.md), or a body that is not known only to read.
- **Proof:** let the rendering send `free` down a socket and wait for an answer. The other end sells a seat under the lock, and answers once its release has returned. `fresh` then allows only the new `sold`, and `moment` only the old.
  The old `free` has left the JVM, so the rendering cannot be run again. Holding the sale back until the rendering ends would deadlock, and nothing tells the node in advance which locks it will take.
- **What is left** is to throw. That would keep both promises to the letter, but fail correct renderings beside any busy writer, which print the same in one JVM. So `fresh` wins.
- **Not proved:** that each rendering which tears has been told of the change. The node only knows that it may have been.
- **Test:** `OneMomentIT.anUnsealedRenderingsLockShowsASecondMoment` shows it.
