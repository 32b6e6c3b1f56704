# A lock can be reserved for a while, without being held

It serves `busy-value-refuses-task`. It was also tried for `printed-line-passes-waiting-write`, and removed there.

**The problem.** In both bugs, a thread will write a value soon, and others must keep off it until then. A hold would do that, but the program takes no lock there. So a hold can deadlock, and no other thread can take it away.

**The rule.** A reservation keeps the grant on the node, lets its owner pass the queue, and bars other writers. It ends with the task's try, or at its time. No write rests on it: the check on overwrites still decides.

Only this was built. The others were weighed.

| For a refused task | Why not |
|---|---|
| Save the last try unchecked | It loses updates in silence |
| Add the missed increments to the value that is set | The node cannot tell an increment from a `set`, nor whether its result was used |
| Hold the lock in the repeat | A writer may hold an unshared monitor that the task needs |
| Reserve from the start of the run | A long task with a late read would stop the writers for no gain |

**For a printed line** it barred readers instead, from the line until the block's save (cff1fcaa2, 7dff37459, b65046dc2). The wrong guess was that only a reader who follows the line would wait. Every reader of the lock did.

| For a printed line | Why not |
|---|---|
| Bar readers, as built | A thread that watched another field made 82 reads in 4 s, against 1,135 ([the bug](../bugs/logged-block-stalls-readers.md)). A block of over 1 s still gave the old value |
| Bar only the readers of that field | Other nodes ask for a whole lock, so they would have to name the field. A thread that watches the field itself would still wait for each block |
| Save before the line | It splits every block that counts and logs |
| Hold the line until the save | A long or hung block would show no lines, and a crash would lose those that explain it |
| Bar writers too | Blocks under different locks that count in one atomic, and then log, would run one at a time |
| Renew it at each line, as first built | Each read would take 1 s for as long as a long block logs, and still miss the write |
| Reserve a hot lock too | Its grant would leave the node that serves its calls |

**Cost.** A lock has one more field, which each entry through the engine tests. A reserved lock's lane is closed.
