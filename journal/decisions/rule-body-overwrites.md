# An atomic body is refused where it would overwrite a change

It ends `atomic-body-drops-read-lock`.

**The problem.** The manual said that a body holds every lock that it takes. A `get` gave its read lock back at once, and the `put` then had the key's lock, so no check looked at it.

Only the last option was built. The others were weighed.

| Option | Result |
|---|---|
| Keep the read lock | Two bodies that both go on to write wait for each other |
| Take the write lock at each read | Bodies that only read a price would run one at a time, and two that read keys in opposite orders would deadlock |
| Do so only where a write has followed before, or in a repeat | It takes a lock earlier than the program does. A body that then waits for an unshared monitor can deadlock, and no other thread can take a hold away |
| Treat a body as an unshared lock, which has such a check | That check sees only other nodes, refuses an increment after a `get`, and stops shipping |
| Note what the body first read, and refuse a plain write over anything else | Chosen |

The check is made under the write lock, at the call, so it needs no message. It compares values, so a change that was changed back refuses nothing.
A shipped body goes back to its caller instead, and runs again there. An executor's task is a body, and is repeated as after any conflict.

A skip list has one lock and many ways to be read, so the body keeps the versions and keys that it has read, and the write compares its own key. A copy-on-write list does the same.

A concurrent map is judged by key too. Comparing whole buckets refused keys that only had one hash code. Keeping versions, as for a skip list, was weighed and not built: a walk would keep every bucket in memory. So a walk keeps digests.

**Cost.** A digest of each value that a body reads from a concurrent map, an atomic or a volatile field, and 16 to 32 bytes for it until the body ends. A map's key costs a note more, and is kept itself. Outside a body, each such call tests one field.
Bodies that race are refused, also where the race was harmless, as with two that cache one value. A slow body on a busy key may be refused every time, so the exception names `merge` and a common lock.

**Test.** `BodyOverwritesIT`.
