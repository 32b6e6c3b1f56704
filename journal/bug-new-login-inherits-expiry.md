# A new login with no limit on sessions inherits the old one's expiry (open)

- **Found** by a model acting as a tester of the fix of [ousted-login-survives](bug-ousted-login-survives.md). It is a regression, and by a reading of the code that fix caused it.
- **Shows:** `maximumSessions` gives -1 for a user, and the application ends that user's sessions with `expireNow`. The user's next request is a login, with the old cookie. It succeeds, and the next page says "This session has been expired". A user with a limit of 1 stays logged in.
- **Cause:** `Visit.isLoggingIn` takes holding a user's turn for being a login. With -1, Spring Security never lists the user's sessions, so no turn is taken. `SessionTable.changeId` then moves the mark of expiry to the new id.
- **Likely fix, not tried:** tell a login by something that every login does, such as the registry's `registerNewSession`, and drop the mark there.
- **Test:** `RequestsIT.aNewLoginWithNoLimitOutlastsTheExpiryOfTheOldOne`, which is expected to fail. `aNewLoginOutlastsTheExpiryOfTheOldOne` is its control.
