# A login fails if its principal's `hashCode` does (open)

- **Found by:** an independent, model-run test of the fix of `own-login-escapes-limit`.
- **Shows:** with two entities that hash each other, the login answers 500. The user is logged in, and `findByPrincipalName` misses the session. That fix caused it.
- **Cause:** `Login.aliasesOf` hashes a principal that has no name, before the login is listed.
- **State:** no fix has been tried, and the repository has no test of it yet.
