# A session refuses a constant that could change, though nothing changes it (a limit)

- **Found** by a model acting as a tester of the refusal of [changeable constants](session-copies-mutable-constant.md). It is a regression: the release shared such a constant.
- **Shows:** `setAttribute` throws `UnshareableException` for a `static final` object with no `equals` that holds a `Date`, an array, `Arrays.asList`, an `ArrayList` or an object with a field that is not final. An empty list of authorities is such an `ArrayList`. The message names the field and the remedy.
- **Why it stays:** when it is stored, such a constant is the same as one that the program changes later. That change may be made through the static field of a node that has never stored it, where nothing watches the object. Sessions would then keep the old data, in silence. Sharing the constant and copying it both have that flaw. Only a proof, from the program's code, that nothing writes to the part would end the refusal safely.
- **Narrowed:** a constant that holds Spring Security's `User` is stored again.
- **Test:** `CopiesIT.aConstantThatCouldChangeIsRefusedThoughNothingChangesIt` shows `unchanged-constant-is-refused`.
