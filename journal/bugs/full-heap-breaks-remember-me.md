# A 503 logged a member out on every device

**Found by** an independent, model-run test of the connectors.

**How it showed.** Spring Security replaced a member's stored token, and then began a session, which a heap at 90% refused. The next visit had the old token, which counts as theft.

**The cause.** Each 503 reset the response, and so dropped the new token's cookie.

**The fix.** `Refusal.answer` gives every refusal its answer, and keeps all cookies but the session's.

**The cost.** None.

**The test.** `BusyLocksIT.aRefusalKeepsTheCookiesOfFilters`.
