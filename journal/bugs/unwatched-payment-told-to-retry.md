# A payment in a converter or a first filter is taken twice

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A converter outside the agent's packages charged a card, and so did a filter that came before the starter's. Each request got a 503 at a busy train, and its retry paid again. Release 0.3.0 does the same.

**The cause.** [The rule](../decisions/when-to-say-try-again.md) sees only the refusal's stack behind the starter's filter, and the callbacks that Spring MVC lists. By the same code, validators, listeners and the parts of a login are unseen too.

**Not fixed.** Nothing records which of those have run. To count them all would leave nearly every site with no bound, and a first filter has run even before a refusal at arrival. No fix was built.

**The test.** `BusyLocksIT.norIsOneThatHasPaidInAnUnwatchedConverter` is expected to fail.
