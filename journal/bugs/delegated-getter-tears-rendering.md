# delegated-getter-tears-rendering: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a `toString` that called a `@Delegated` getter mixed two moments.

**Cause:** the call left the node, and its answer ended the rendering's moment.

**Fix:** it runs in place, by the test of [delegated-call-in-task](delegated-call-in-task.md), and takes its lock as a plain monitor does.

**Test:** `CallersContextIT`. **Cost:** such a rendering moves the lock, as one with a plain synchronized getter does.
