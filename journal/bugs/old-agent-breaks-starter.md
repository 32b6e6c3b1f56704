# The starter died under an older agent, and did not say why

- **Found by:** a model, while trying the upgrade from 45bfa442.
- **Showed:** an application with the new starter and the agent of 45bfa442 ended at its start with `AbstractMethodError`.
- **Cause:** the starter calls methods of `FrameworkHooks` that the older agent's heap lacks.
- **Fix:** that heap also lacks `SettingsHooks`. The starter sees that before any bean gets the heap, and throws a `HeapSetupException` that names the agent to use.
- **Cost:** none.
- **Test:** `OlderAgentTest`, with a stand-in for that heap. The web shop gave the same message under the real agent of 45bfa442, both from its Spring Boot jar and from a plain class path.
