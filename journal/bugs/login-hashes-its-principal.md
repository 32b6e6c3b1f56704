# A login fails if its principal's `hashCode` does (fixed)

- **Found by:** an independent, model-run test of the fix of `own-login-escapes-limit`.
- **Shows:** with two entities that hash each other, the login answers 500. The user is logged in, and `findByPrincipalName` misses the session. That fix caused it.
- **Cause:** `Login.aliasesOf` hashes a principal that has no name, before the login is listed.
- **Fix:** a principal with no name is hashed or printed only once the session has met the registry, which a limit on sessions brings in. Spring Security's own registry hashes it then too.
  Catching the failure was not built: each request would overflow its stack again.
- **Cost:** none. A login with no limit saves fewer keys.
- **Test:** `LoginIndexIT.aLoginWithNoLimitNeitherHashesNorPrintsItsPrincipal`.
