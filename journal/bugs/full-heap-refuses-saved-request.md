# From 95%, a request that had saved its booking got a 503

**Found by** a model-run reading of the manual and the journal.

**How it showed.** A request paid, saved a booking, and then began a session for the receipt. From 95% of the capacity it got a 503, which invites a repeat.

**The cause.** The answer for a full heap did not ask what the request had done.

**The fix.** It goes by [one rule](../decisions/when-to-say-try-again.md), so this request gets a 500 and the application's error page.

**The cost.** The container logs each such exception.

**The test.** `FullHeapIT` books until a booking fails, and expects a 500.
