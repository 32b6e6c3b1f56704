# One user's late cookie reaches the connection's next request (open; a fix is left to try)

- **Found** by a model acting as a tester of other fixes.
- **Shows:** on Jetty, Bob got Alice's cookie and a 500 after her asynchronous request had failed to save. 61f5d626 does the same, and 007ac2e6 did not. Tomcat was not tried.
- **Cause:** the fix of `failed-async-request-hangs` completes the request while another thread has its response, which the container then reuses. Only output and a status under 400 are guarded.
- **Left to try:** closing the connection after that 500, or guarding every setter.
- **Test:** the open case of this name.
