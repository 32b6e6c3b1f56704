# `getAttribute(null)` threw (fixed)

- **Found** by a model acting as a tester of the clients. It was a regression, from the fix of [two-logins-deadlock](two-logins-deadlock.md).
- **Showed:** a page that used a missing parameter as an attribute's name was a 500. Tomcat answers null.
- **Cause:** the check for the mark of expiry called `equals` on the name.
- **Fix:** it compares the other way round. `removeAttribute(null)` now does nothing, as on Tomcat.
- **Test:** `CopiesIT.noAttributeHasTheNameNull`.
- **Cost:** none.
