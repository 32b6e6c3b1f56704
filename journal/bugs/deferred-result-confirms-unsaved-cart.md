# A `DeferredResult` confirms a change that is not saved (open)

- **Found by:** an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a request changes its session, sets another request's result, and is killed. The result has left and the change is lost, in 10 of 10 variants. 45bfa442 does the same.
- **Cause:** that fix holds back only output that the changing request or its tasks write.
- **State:** no fix has been tried, and the repository has no test of it yet.
