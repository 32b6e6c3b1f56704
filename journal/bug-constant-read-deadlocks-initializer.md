# Reading a stored constant deadlocks with its class's initializer (open; a fix is left to try)

- **Found** by a model acting as a tester of other fixes.
- **Shows:** one thread began an initializer that takes a shared lock. Another held that lock and read a field that holds the class's constant, and both hung. 61f5d626 runs this program.
- **Cause:** the read waits for the class, as in `constant-runs-initializer-on-reader`.
- **Left to try:** throwing once that wait has lasted, if the reader holds a shared lock.
- **Test:** the open case of this name.
