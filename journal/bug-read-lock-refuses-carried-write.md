# Under a read lock, a section is refused over a write that its own call carried (open)

- **Found** by a model acting as a tester. It is what is left of `read-lock-refuses-own-shipped-write`, and the last release does not have it.
- **Shows:** under an outer read lock, a thread adds to its list and then runs a section on a second hot lock. Its next shipped addition throws `LaterBatchRefusedException`: 96 of 100 times.
- **Cause,** by reading: the first addition travels as a draft with that call, and is saved under its lock. `OwnChanges` knows only the locks of the calls that have used the list.
- **Likely fix:** note the call's lock for each object that its receipt lists as written.
- **Test:** the case `open/read-lock-refuses-carried-write`.
