# wrapped-buffer-stale-without-lock (open)

- **Found by:** the developer, while fixing `wrapped-buffer-ignores-locks`.
- **Shows:** a program's own stream wraps a shared array, waits for a task that changes the array, and reads the buffer without taking a shared lock. It gets the old bytes. By the code, the same holds after a volatile read, a queue, a latch or an unshared lock, and in a snapshot that begins inside the call.
- **Cause:** the buffer holds a copy, which is refreshed only at the call's start, the program's shared locks and atomic bodies.
- **Fix:** none has been tried. The buffer's own accessors have no hooks, and a refresh may wait or throw, which the hooks inside the JDK's synchronizers are not made for.
- **Remedy:** read the buffer in a `synchronized` block on a shared object, or read the array by index.
- **Test:** the open case of this name.
