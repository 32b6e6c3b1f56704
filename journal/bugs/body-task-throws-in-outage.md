# An atomic body's task threw while the body waited for the servers (fixed)

- **Found** by a model acting as a tester of the fix for `forks-hang-in-atomically`, which had caused it.
- **Showed:** the servers paused for 7 s while a body made a root. Its task, which it never waited for, threw `UnshareableException`.
- **Cause:** any sleep of the body's thread counted towards the task's 5 s.
- **Fix:** no time counts while the body is stalled, or any stripe is not serving.
- **Test:** the case of this name.
- **Cost:** a real deadlock lasts until all stripes are back.
