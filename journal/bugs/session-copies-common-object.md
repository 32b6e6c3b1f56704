# A session copies an object that sessions have in common, if it has transient data (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

- **Found** with [session-copies-mutable-constant](session-copies-mutable-constant.md), and a regression in the same way. The release shared such an object, and lost its transient data on other nodes.
- **Shows:** each session changes its own copy of the object. That is so for any `Serializable` object that cannot be shared, but transient data is a new reason.
- **Why it is not refused:** nothing tells whether the program has the object elsewhere too. Most are a session's own, such as a user with a transient password, and their copies are right.
- **Why it is not shared:** a request holds its session's lock, so each later write to the field would be refused.
- **Tried:** refusing those with a transient field and a method that reflection shows as synchronized. With the agent that refused nothing, not even the case's show. A check that worked would miss the objects that are locked by a block, and refuse a session's own cart with a synchronized method, which is right today.
- **Test:** the case `open/session-copies-common-object`.
