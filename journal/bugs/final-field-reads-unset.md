# In an outage, a final field read zero long after it was set (fixed)

This also fixes `zero-final-field-waits`.

- **Found** by a model-run reading of the manual's limits. A constructor shares its object, and sets a final field in a later batch. A node that had cached it in between read zero in an outage. And to make that rarer, every zero waited 2 s for silent servers.
- **Cause:** the node could not tell a lasting zero from one that the constructor had yet to replace.
- **Fix:** `EarlyEscapes` reads the constructors, once for each field that is found at zero. If none lets `this` out before it sets the field, the zero is served like any final value. Otherwise it is read like a changeable field, which waits and then throws.
- **Cost:** in an outage, a true zero throws too if its constructor first calls a method on `this`, or passes it on.
- **Tests:** `FinalFieldsIT`, and `LostLinkScenariosTest.aFinalFieldThatIsSetDoesNotWaitForSilentServers`, which now includes what was the expected failure for zero.
