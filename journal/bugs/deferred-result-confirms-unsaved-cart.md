# A `DeferredResult` confirms a change that is not saved

- **Found by:** an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a request changes its session, sets another request's result, and is killed. The result has left and the change is lost, in 10 of 10 variants. 45bfa442 does the same.
- **Cause:** that fix holds back only output that the changing request or its tasks write.
- **Fix:** `setResult` only asks for a dispatch, so that call now follows its sender as output does. The dispatch itself is put off, or a broadcast would hold a container's thread for each poll.
  In a block it waits for the block's batch: a save would split the block, and would throw in `atomically`. A poll that times out meanwhile is dispatched, and its output waits.
- **Cost:** a result that a task sets is late by as long as its request keeps unsaved changes. One that the request's own thread sets costs a save.
- **Tests:** `EventsIT.whatADeferredResultConfirmsIsSaved` and the two after it.

## A result that is set before its controller returns

Spring then only stores it, and the poll's own thread dispatches. The sender makes no call that the filter sees.

- **Fix:** the agent hooks `DeferredResult` itself. `EarlyResults` notes the saves that a sender owes, and the dispatch waits for them.
- **Cost:** a controller that sets its own result saves there, and not as it returns. Each `DeferredResult` has an entry in a weak map.
- **Tests:** `EventsIT.aResultThatIsSetBeforeItsControllerReturnsConfirmsOnlyWhatIsSaved` and `anEarlyResultFailsWithItsSender`.
