# A renamed login stayed listed under its old name (fixed)

- **Found** by an independent, model-run test of the Spring Boot starter.
- **Showed:** a request changed its login in place, and then left a `synchronized` block. `findByPrincipalName` missed the session, so it escaped `maximumSessions` and "log out everywhere".
- **Cause:** a block's batch, and the look at objects that requests have left, saved the security context without updating the index. The request's last save then found nothing changed.
  A change inside a shared principal was missed too, since it leaves the context's copy as it is.
- **Fix:** every save of copies updates the index. A request that has read its login also compares that name with the listed one as it ends. A login that was ousted stays so when it is renamed in place.
- **Cost:** two calls of `getName` in each logged-in request. It sends nothing unless the name differs.
- **Test:** `LoginIndexIT.aRenamedLoginIsFoundByItsNewName`.
