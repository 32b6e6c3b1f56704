# A task is refused over another task's read (open; a fix is left to try)

- **Found** by a model acting as a tester of other fixes.
- **Shows:** a worker added to a shared table under its lock, beside a thread that only asked for its size. On two nodes the worker was refused. 61f5d626 runs this program.
- **Cause:** the fix of `task-under-unshared-lock` gives all the tasks one table of what was seen.
- **Left to try:** a task answers for its own reads and its parent's from before the hand-over, and the parent for those of tasks that it has joined. Or undoing that fix.
- **Test:** the open case of this name.
