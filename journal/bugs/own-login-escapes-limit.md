# `maximumSessions` ignored a login with a name of its own (fixed)

- **Found** by an independent, model-run test of the Spring Boot starter.
- **Showed:** with a limit of one, a user logged in twice. The application's `Authentication` had its own `getName`, and a record for a principal.
- **Cause:** the index uses the login's name. Spring Security asks the registry with the principal alone, from which Spring Session makes another name.
- **Fix:** such a login is also listed under its principal's text and hash. The registry looks there too, and keeps the sessions whose principal is equal, as Spring Security's own does.
  The text alone would miss a principal that prints its last login, and would confuse users whose text is masked. The hash alone differs between JVMs for a library's enum.
  A session that an earlier release stored is listed so at its next request.
- **Cost:** a login with a limit makes one more round trip, or three if its principal has no name. Only a login that needs the further keys saves them.
  A node of the earlier release that ends such a session leaves those small entries behind. They are never counted.
- **Test:** `LoginIndexIT.aLoginWithANameOfItsOwnIsLimited`.
