# A lock can be reserved for a while, without being held

It serves `busy-value-refuses-task` and `printed-line-passes-waiting-write`.

**The problem.** In both, a thread will write a value soon, and others must keep off it until then. A hold would do that, but the program takes no lock there. So a hold can deadlock, and no other thread can take it away.

**The rule.** A reservation keeps the grant on the node, lets its owner pass the queue, and bars either writers or readers. It ends with the owner's save, or at its time. No write rests on it: the check on overwrites still decides.

Only this was built. The others were weighed.

| For a refused task | Why not |
|---|---|
| Save the last try unchecked | It loses updates in silence |
| Add the missed increments to the value that is set | The node cannot tell an increment from a `set`, nor whether its result was used |
| Hold the lock in the repeat | A writer may hold an unshared monitor that the task needs |
| Reserve from the start of the run | A long task with a late read would stop the writers for no gain |

| For a printed line | Why not |
|---|---|
| Save before the line | It splits every block that counts and logs |
| Hold the line until the save | A long or hung block would show no lines, and a crash would lose those that explain it |
| Bar writers too | Blocks under different locks that count in one atomic, and then log, would run one at a time |
| Renew it at each line, as first built | Each read would take 1 s for as long as a long block logs, and still miss the write |
| Reserve a hot lock too | Its grant would leave the node that serves its calls |

**Cost.** A lock has one more field, which each entry through the engine tests. A reserved lock's lane is closed.
