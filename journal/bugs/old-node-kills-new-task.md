# old-node-kills-new-task

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** in a rolling deploy, an old node ran a task that called a new class, or held a new enum constant. It saved the exception as the outcome, so the task never took effect.
- **Cause:** the executor knew one sign of another version: a stored object whose class is missing.
- **Fix:** each refusal that says "this node's code does not fit the heap" now has the cause `OtherVersion`. `Blame` knows that, and the JVM's errors for a missing class, method or field. Such a run is left to others.
  A class may be missing everywhere, and each try repeats what the task does outside the heap. So `Leftovers` allows a node six tries in an hour, and the last saves the failure.
  The node that scheduled a task fails it at once for missing code, as one JVM would. So does any node for an initializer that has thrown.
- **Test:** `TasksInDeploysIT`, `LeftoversTest`, `BlameTest`.
- **Cost:** a task that no version can run may fail after an hour, where it failed at once. Scheduling adds an entry to a weak map.
