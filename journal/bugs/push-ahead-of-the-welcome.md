# A push ahead of the welcome could shut a node out

**The problem.** Two features were each right alone. Kept copies make a node a follower before its welcome. The end of an object's calm
has its next version pushed to every follower. So a node could get a copy from a new active before it had heard of that one's era.
If the connection then broke, its next check-in would name a change that is later than the end of the era that it names.
That is how a stripe recognizes lost data, so it would reject the node until that restarted.

**How we knew.** By listing every message that can now reach a stream before its welcome. No run under faults showed it.
`KeptCopiesTest` reproduces the early push; the rejection follows from `Eras.End.covers`.

**The fix.** `CopyTracker` pushes only to a welcomed stream. Telling the era as the check-in begins was the other option, and was not tried:
the node would then have to handle copies beside batches whose results it has yet to hear.
