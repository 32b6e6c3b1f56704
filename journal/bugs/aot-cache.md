# Training an AOT cache with the agent crashed the JVM

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** on JDK 25, the JVM that assembles the cache died of SIGSEGV. With a cache trained without the agent, a node blamed other agents.
- **Cause:** the crash's is unknown; it does not happen if the agent stops before it rewrites anything. A cache loads the program's classes before any agent starts.
- **Fix:** the agent refuses a training run in one line, and the second error names the cache.
- **Test:** the case of this name, which needs JDK 25. **Cost:** none.
