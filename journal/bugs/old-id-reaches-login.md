# The id from before a login reaches the logged-in session (open)

- **Found by:** an independent, model-run test of the fix of `crashed-login-loses-cart`.
- **Shows:** a long poll that began with the old id reads the login's attributes, overwrites them and ends the session, in 16 of 16 tries. 45bfa442 does too. And since b4d00da7, during a first login of over 1 s, `findById(oldId)` gives the session and its new id, and `deleteById(oldId)` deletes it.
- **Cause:** `OneHeapHttpSession` checks its id only in `isCurrent`. Each call must check it, under the session's lock. `SessionTable.find` goes round the login's lock on the old key after 1 s, and neither `findById` nor `Store.delete` compares the id afterwards.
- **State:** no fix has been tried, and the repository has no test of it yet.
