# A substitute's JDK name broke generated code (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** once Spring had compiled `users.size()` on a concurrent key set, the expression threw `ClassCastException`. On a sublist it threw `IllegalAccessError`.
- **Cause:** the fix for `substitute-names-leak` gives a view or a key set the name of a JDK class that it does not extend, and the generator cast to that.
- **Fix:** a method that turns dots into slashes is making bytecode, and gets the true name.
- **Not chosen:** the JDK's name only for known serializers, which would let the names leak through all others.
- **Left:** a generator that asks for the name in one method and converts it in another. And `Class.forName` of a substitute's name makes the JDK's own collection, which is refused when it is stored, with a remedy.
- **Test:** `UnseenWeavingIT.aGeneratorOfCodeIsGivenANameThatItCanCastTo`. **Cost:** none.
