# A request with 500 dispatches overflowed the stack (fixed)

**Found** by a model acting as a tester of [the fence](late-cookie-reaches-next-request.md), which caused it.

**How it showed.** A servlet that called `startAsync().dispatch()` for each row grew slow, and then got a 500.

**Cause.** Each dispatch put another fence around the wrappers of the one before.

**Fix.** A request or response that has those wrappers keeps them.

**Test.** `ContainersIT.aRequestMayBeDispatchedManyTimes`.

**Cost.** A walk down the wrappers in each dispatch.
