# A collector named in the environment stopped every command (fixed)

- **Found** while fixing `large-batches-fragment-small-heap`.
- **Showed:** with `JDK_JAVA_OPTIONS=-XX:+UseG1GC`, `oneheap up` and `status` ended with "Multiple garbage collectors selected", though the manual says that those options win.
- **Cause:** the script named the serial collector for commands, to start them sooner.
- **Fix:** it names none. The JVMs that `demo`, `chaos` and the JUnit cluster start still do, and give the JVM's message.
- **Test:** the case of this name.
- **Cost:** a command starts with the JVM's default collector. The time was not measured.
