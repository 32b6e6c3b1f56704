# A request's parameters doubled after an asynchronous dispatch (fixed)

- **Found** by a model acting as a tester, which compared the containers' answers with and without the starter.
- **Showed:** a request for `?seat=1A` called `startAsync().dispatch()`. On Jetty, `getParameterValues("seat")` then gave `[1A, 1A]`. The tester saw it on Tomcat too, after a forward.
- **Cause:** `SessionRequest.startAsync()` called `startAsync(this, response)`, so that other threads got the shared session. The container then dispatched to that wrapper's address, and merged its query into the parameters again.
- **Fix:** it calls the container's own `startAsync()`. The context and its listeners' events give out the wrappers, and the filter wraps the request anew at the dispatch. So the count of a response's bytes now belongs to the exchange.
- **Test:** `ContainersIT.aDispatchLeavesTheParametersAsTheyWere`, whose cases for Jetty fail without the fix. `anAsynchronousContextAndItsEventsShowTheSharedSession` guards what the wrappers were for.
- **Cost:** the filter must be mapped to `ASYNC` dispatches, as the manual has always said. Under Spring Boot it now is, whatever `spring.session.servlet.filter-dispatcher-types` says.
