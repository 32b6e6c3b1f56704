# A new login with no limit on sessions inherited the old one's expiry (fixed)

- **Found** by a model acting as a tester of the fix of [ousted-login-survives](ousted-login-survives.md), which caused it.
- **Showed:** `maximumSessions` gave -1 for a user, and the application ended that user's sessions with `expireNow`. The user's next request was a login, with the old cookie. It succeeded, and the next page said "This session has been expired". So it did with any limit, if logins kept their session's id.
- **Cause:** holding a user's turn was taken for being a login. With -1, Spring Security never lists the user's sessions, so no turn is taken, and the mark of expiry moved to the new id. With no change of id, nothing dropped the mark.
- **Fix:** the starter's registry drops the mark in `registerNewSession`, as `SessionRegistryImpl` does. An application may bring Spring Session's own registry, which ignores that call. So a change of id by Spring Security's protection against fixation counts as a login too. With that registry and no change of id, the mark stays, as it does in Spring Session's own stores.
- **Test:** `RequestsIT.aNewLoginOutlastsTheExpiryOfTheOldOne`. Four of its six cases fail without the fix.
- **Cost:** a walk of the stack at each change of id, and one more look-up at a login.
