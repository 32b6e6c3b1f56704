# A payment in a converter or a first filter is taken twice

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A converter outside the agent's packages charged a card, and so did a filter that came before the starter's. Each request got a 503 at a busy train, and its retry paid again. Release 0.3.0 does the same.

**The cause.** [The rule](../decisions/when-to-say-try-again.md) sees only the refusal's stack behind the starter's filter, and the callbacks that Spring MVC lists. By the same code, validators, listeners and the parts of a login are unseen too.

**The fix.** The agent has Spring and its validator report each converter, validator, listener and part of a login that they call. One outside the agent's packages counts as an effect, for that request alone.
A listener to the container starts the watch before the first filter. A first filter outside those packages shows on the stack, and such a request is not refused as it arrives either.

**The cost.** One look at a thread's flag for each such call. A site with an unwatched first filter has no 503s at all, and rests on [the spare threads](../decisions/when-to-say-try-again.md#spare-threads).

**What is left.** The callbacks are known by their interfaces' names. Code that another library calls is unseen, such as a JSON deserializer or a setter that Spring binds by reflection.

**The tests.** `BusyLocksIT.norIsOneThatHasPaidInACallbackOrAFirstFilter`. `norIsOneThatHasPaidInAnUnwatchedSetter` is expected to fail.
