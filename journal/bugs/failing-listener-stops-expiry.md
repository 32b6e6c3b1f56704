# A listener's checked exception stopped a logout, and all expiry (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** `sessionDestroyed` threw `IOException`. That user stayed logged in, and no later session expired.

**Cause.** Only unchecked exceptions were caught, and the sweeper retried the same page for ever.

**Fix.** Whatever a listener throws is logged. The sweeper keeps an entry that fails, and goes on.

**Test.** `RequestsIT.aListenersCheckedExceptionStopsNoLogout_andNoExpiry`.
