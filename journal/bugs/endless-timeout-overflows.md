# `timeout = 999999 days` threw a bare `ArithmeticException` (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Cause:** a node counts in nanoseconds, which overflow at 292 years.
- **Fix:** a longer duration than a century counts as one.
- **Test:** `ConfigurationTest.aDurationThatMeansForeverFitsInNanoseconds`.
