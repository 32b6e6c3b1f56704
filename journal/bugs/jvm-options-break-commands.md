# A server's JMX port broke every command beside it (fixed)

- **Found** by an independent, model-run reading of other systems' bug reports, then shown on real processes.
- **Showed:** with a JMX port in `JDK_JAVA_OPTIONS`, commands died with "Port already in use". The `preStop` hook took that for a server that is not ready, and did not wait.
- **Cause:** commands inherited the variable, and the hook could not tell a "no" from a probe that never ran.
- **Fix:** a command that neither is nor starts a service keeps only the limits and plain properties of such variables. The hook ends early only on a probe's own "No".
- **Not chosen:** a new variable for servers, which would leave the documented one broken. A list of options to drop, which would miss some: `-Xms` with `AlwaysPreTouch` or a log file harms the server as much as a port.
- **Cost:** other options no longer reach those commands.
- **Test:** `MendingIT.aCommandLeavesOutTheOptionsOfAServerBesideIt`, and `PodsIT` for the hook.
