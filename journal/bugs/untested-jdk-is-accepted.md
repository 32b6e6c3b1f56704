# The agent started on a JDK that nobody had tested (fixed)

- **Found** by a model-run reading of [the rule for hooks](../decisions/rule-jdk-hooks-must-match.md). A JDK can keep a hooked method and add a way round it, as 25 did, and a lock then leaks in silence.
- **Cause:** the agent checked only that each hook found its place.
- **Fix:** it also ends the JVM at the start on any release but 17, 21 and 25, which are the ones that the manual asks for.
- **Cost:** releases that may well work are refused, until they are tested.
- **Test:** `UnknownJdkIT.soIsAReleaseThatIsNotTested`.
