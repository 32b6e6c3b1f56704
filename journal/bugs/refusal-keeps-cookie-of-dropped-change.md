# A 503 emptied a cart that a cookie held

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A controller cleared the cart's cookie and then booked a busy train. It got a 503, and the retry found no cart. A filter that put a new token in the session and in a cookie took the retry for a theft. Release 0.3.0 served both.

**The cause.** fae07ecfc had a refusal keep every cookie, for the sake of remember-me tokens, and counted setting one as no effect. But a refusal drops the writes that go with it.

**The fix.** A cookie is an effect if it is set inside the servlet, or if the filters have also written shared data.

**The cost.** Such requests wait beyond the bound. Setting a cookie walks the stack, while the request has had no effect.

**The test.** `BusyLocksIT.aRequestWhoseCookieMayTellOfItsChangesIsNotRefused`.
