# The slow log showed the string that a program had locked

- **Found by:** an independent, model-run test of the guards.
- **Showed:** a wait for `synchronized (sessionId.intern())` logged the whole id.
- **Cause:** one text was both hashed and shown.
- **Fix:** a lock has a text for each. A value is shown by its class, and the lock of a user's logins with no name. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** an operator cannot tell which value it is.
- **Test:** the case `slow-log-shows-locked-secret`.
