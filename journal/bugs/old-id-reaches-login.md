# The id from before a login reaches the logged-in session (fixed)

- **Found by:** an independent, model-run test of the fix of `crashed-login-loses-cart`.
- **Shows:** a long poll that began with the old id reads the login's attributes, overwrites them and ends the session, in 16 of 16 tries. 45bfa442 does too. And since b4d00da7, during a first login of over 1 s, `findById(oldId)` gives the session and its new id, and `deleteById(oldId)` deletes it.
- **Cause:** `OneHeapHttpSession` checks its id only in `isCurrent`. Each call must check it, under the session's lock. `SessionTable.find` goes round the login's lock on the old key after 1 s, and neither `findById` nor `Store.delete` compares the id afterwards.
- **Fix:** a view of a session remembers the id that it was got by, and those that it has chosen itself. Each call checks the session's id against them: under the lock, or after a read that takes none.
  A deletion no longer follows a session to an id that its caller does not know. A request with the old id cannot save a change to a copy either.
  Views that no id led to still follow the session: a listener's, and those of `stream` and `findByPrincipalName`. Binding those would fail a report that meets a login, and a page that ends a session which a listener kept.
- **Not changed:** an attribute's object that the program got before the login is still the session's object, as in one JVM. The heap cannot take back a reference.
- **Cost:** a program that keeps a request's `HttpSession` through another request's change of id must get it again. Each call makes one more test of what the node has at hand.
- **Test:** `OldIdsIT`, of which 22 of 25 failed before.
