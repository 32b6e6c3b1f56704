# A request's parameters double after an asynchronous dispatch (open)

- **Found** by a model acting as a tester, which compared the containers' answers with and without the starter.
- **Shows:** a request for `?seat=1A` calls `startAsync().dispatch()`. On Jetty, `getParameterValues("seat")` then gives `[1A, 1A]`, and `[1A]` without the starter.
  The tester saw it on Tomcat too, after a forward or a second dispatch. `getParameter` gives the first value, and so is right.
- **Cause:** `SessionRequest.startAsync()` calls `startAsync(this, response)`, so that other threads get the shared session. The container then dispatches to that wrapper's address, and merges its query into the parameters again.
- **Test:** `ContainersIT.aDispatchLeavesTheParametersAsTheyWere` is expected to fail. It shows Jetty's form.
- **Left to try:** calling the container's own `startAsync()`, and giving out the wrappers from `SavingAsyncContext`. No fix has been built.
