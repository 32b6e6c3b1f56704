# Making the Spin model small enough to search

The model has to run exhaustively in CI, in two minutes on two cores and under 4 GB.

A log is a bit set with one bit for each view's marker and one for its record, so ranking, prefix
tests and truncation are single operations. Every form below uses that.

| Form | Bounds | Result |
|---|---|---|
| Separate steps to stand, vote, win, append, force, confirm and save; disk and memory copies of log and view | views 0-1, 2 crashes | 2.4M states |
| | views 0-2, 1 crash | 4.8M states |
| | views 0-4, no crashes | 13.5M states, 48 s |
| | views 0-2, 2 crashes; views 0-3, 1 crash | unfinished after 60 s |
| Steps merged, one copy of the log | views 0-3, 1 record, any number of crashes | 5.9M states, 128M transitions, 31 s |
| The same, with the view a constant in each step instead of chosen by `select` | the same | 5.9M states, 57M transitions, 26 s |

The first form could not reach a second crash after a second election, which is where recovery goes
wrong. So steps were merged where doing the later half early seemed only to add behaviour: an early
win, an early save. That argument is by reasoning, and is not checked. The price is that the model
says nothing about the order of a mirror's disk writes and its messages.

## What the unsafe readings showed

- Saving inherited entries before the marker is the deepest flaw. It does not show with views 0-2 and
  one record, or views 0-3 and none. With views 0-3 and one record, Spin met it after 6.1M states, or
  2.0M with the processes in reverse order. That set the bounds.
- A ninth reading, in which a peer that is not in good standing may vouch for a restarted server, gave
  no violation in 70 s of an unfinished search. With one bad disk at a time, such a peer's promise on
  disk is true. The flag was dropped, and the code keeps the stricter rule.
- No search of the rules as built found a violation.
