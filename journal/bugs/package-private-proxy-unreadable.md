# A serialized proxy of a package-private interface could not be read back (fixed)

- **Found** by a model acting as a tester of the clients, with the JDK's own tests. The release has it too.
- **Showed:** reading such a proxy or annotation threw `ClassNotFoundException`, for a duplicate interface `Shareable`. Nothing was shared.
- **Cause:** the proxy's class is in its interface's package, so the agent wove it as the application's. The stream then named `Shareable`, and the reader's new class got it twice.
- **Fix:** a dynamic proxy in the named packages is not woven, like one of a public interface.
- **Test:** the case of this name.
- **Cost:** none.
