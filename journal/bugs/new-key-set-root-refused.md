# A root made by `ConcurrentHashMap::newKeySet` was refused with the wrong remedy (fixed)

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Cause:** javac infers `KeySetView` as the lambda's result. That class cannot be replaced, so the agent leaves the call alone. The message advised a `HashMap`.
- **Fix:** the message names the type argument that makes it work.
- **Not chosen:** retyping the lambda. Its caller may cast the result to `KeySetView`, which would then fail.
- **Test:** `OneNodeIT.keySetViewThatCannotFollowItsMapIsRefused`.
