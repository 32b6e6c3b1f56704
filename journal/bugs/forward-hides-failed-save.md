# A forward on Jetty hid a failed save (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** The response was 200, and the change was gone.

**Cause.** A copy failed only once, and Jetty swallowed that exception as it closed the response.

**Fix.** The failure stays with the request. Every later save throws it, until the error page.

**Test.** `ContainersIT.neitherAForwardNorAnEarlyCompletionHidesAFailedSave`.

**The same after `complete()`.** Jetty also answered 200 if a servlet completed its request and then made a change that could not be saved. The failed save now sets the status.
