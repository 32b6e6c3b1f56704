# A full store stopped expiry (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** Idle sessions filled the store, and none was removed.

**Cause.** Filing a live session again was refused, which aborted each sweep at the same page.

**Fix.** Each entry and each time fails alone, and stays for the next turn. Other threads do the writing, so a refusal
does not fail the section that holds the sweeper's lock.

**Test.** `ExpiryTest.aLiveSessionThatAFullStoreCannotFile…`.
