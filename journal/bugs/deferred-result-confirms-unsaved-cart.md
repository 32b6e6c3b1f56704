# A `DeferredResult` confirms a change that is not saved (partly fixed)

- **Found by:** an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a request changes its session, sets another request's result, and is killed. The result has left and the change is lost, in 10 of 10 variants. 45bfa442 does the same.
- **Cause:** that fix holds back only output that the changing request or its tasks write.
- **Fix:** `setResult` only asks for a dispatch, so that call now follows its sender as output does. The dispatch itself is put off, or a broadcast would hold a container's thread for each poll.
  In a block it waits for the block's batch: a save would split the block, and would throw in `atomically`. A poll that times out meanwhile is dispatched, and its output waits.
- **Cost:** a result that a task sets is late by as long as its request keeps unsaved changes. One that the request's own thread sets costs a save.
- **Tests:** `EventsIT.whatADeferredResultConfirmsIsSaved` and the two after it.
- **Left:** a result that is set before the poll's controller has returned. Spring then only stores it, and the poll's own thread dispatches. The sender makes no call that the filter sees, so this needs a hook in Spring's class.
  `EventsIT.aResultThatIsSetBeforeItsControllerReturnsConfirmsOnlyWhatIsSaved` is expected to fail.
