# A Mockito spy of a collection overflowed the stack

Found by a model acting as a tester of ordinary programs. The fix for [`eviction-forgets-local-state`](eviction-forgets-local-state.md) caused it.

- **How it showed:** Once the JVM had joined a heap, `spy(new ArrayList<>())` threw `StackOverflowError`.
- **Cause:** The hook in a weak reference's constructor asked the collection for its handle. Mockito recorded that call, and made a weak reference to do so.
- **Fix:** `HandleFields` reads the field, for the agent's collections and locks as for woven classes.
- **Test:** `ShopIT.theAgentRunsFirstOrLastAmongOthers`.
- **Cost:** None.
