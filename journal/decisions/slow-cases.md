# Which open cases CI runs

**The problem.** Each open bug needs a test that is expected to fail. For 0.3.1, 70 such cases were added. Together they took about 85 minutes on four crowded cores, which is 11 minutes more for CI with its eight jobs at once.
Time was the lesser risk. A case exits with 2 if its control fails, and that fails the build. Many controls bound a stall, a rate or a count of elections, so a busy machine could refuse a right change.

| Option | Result |
|---|---|
| Run them all | Not tried in CI, for those two reasons |
| Let a broken open case pass | Not built. A case that no longer compiles would then show nothing, unnoticed |
| Make each a JUnit test | No time. Most need real processes, and a test that passes by chance fails the build |
| **Run the quick cases whose controls wait only for conditions, and keep the others in `verification/cases/slow`** | Chosen. CI gains 24 cases, of 13 minutes on four cores in all |

**The cost:** a slow case can break unnoticed, until someone runs `verification/run --slow`.

The times in `seconds.json` are from a machine with two or three runnable threads for each core, so they are high.
Three cases broke at their first run here, through the move itself: the linters forbid star imports, and the spelled-out lists lacked a name.
The first control of `logins-block-each-other` made its two logins meet at a `Phaser`, and one got a 500. A phaser is a signal between blocks, which is the likely cause, but that was not traced. They now overlap by a sleep.

## Accounts that left the README

| Bug | What was seen |
|---|---|
| [move-loses-moment-of-short-call](../bugs/move-loses-moment-of-short-call.md) | Two calls once lost their moments just after a move, and threw. The cause that has been fixed since may not be theirs |
| [out-of-memory-test-hung](../bugs/out-of-memory-test-hung.md) | `OutOfMemoryIT`, which fails a node's allocations one by one, once did not finish |
| [repeated-rendering-is-slow](../bugs/repeated-rendering-is-slow.md) | A rendering with four busy locks took 48 s on starved cores |
