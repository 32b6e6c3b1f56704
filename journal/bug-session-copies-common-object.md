# A session copies an object that sessions have in common, if it has transient data (open)

- **Found** with [session-copies-mutable-constant](bug-session-copies-mutable-constant.md), and a regression in the same way. The release shared such an object, and lost its transient data on other nodes.
- **Shows:** each session changes its own copy of the object. That is so for any `Serializable` object that cannot be shared, but transient data is a new reason.
- **Why it is not refused:** nothing tells whether the program has the object elsewhere too. Most are a session's own, such as a user with a transient password, and their copies are right.
- **Why it is not shared:** a request holds its session's lock, so each later write to the field would be refused.
- **Left to try:** refusing only those with synchronized methods. That would miss the ones that are locked by a block, and stop some right programs.
- **Test:** the case `open/session-copies-common-object`.
