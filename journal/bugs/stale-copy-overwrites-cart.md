# An asynchronous request wrote its old copy over a newer one (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A long poll in a `@SessionAttributes` controller undid a seat that another node had confirmed.

**Cause.** `setAttribute` took an outdated object of a copy for a new value, and Spring makes that call itself.

**Fix.** The node remembers which version each object came from. Setting an outdated one does nothing if it is
unchanged, and throws if it is changed. Outdated objects stay watched. See [session-copies.md](../decisions/session-copies.md).

**Test.** `CopiesIT.aPollThatSpringEnds…`, `aChangeToAnOutdatedObject…` and `settingAKeptObject…`.

**Cost.** Requests that overlap each unpack the copies that they read. A request that re-reads over 64 versions stops watching those
in the middle.
