# The substitutes' names reached JSON and XML

- **Showed:** Jackson's type ids and `XMLEncoder` named `ShareableArrayList`, which no other JVM can read. Gson passed over an adapter for `HashMap`.
- **Cause:** woven code creates a subclass at each `new`. That was also final, so Jackson left out the type id of a list at the root.
- **Fix:** `NameWeaver` gives woven callers of `getName` and its kin, and `XMLEncoder`, the JDK's name. Gson alone also gets the JDK's class from `getClass`. The subclasses are not final.
- **Not taken:** a false `getClass` for all. A library might then read the JDK's private fields, which are empty once shared.
- **Wrappers and views:** a synchronized wrapper and a concurrent key set get the JDK's name too, and Jackson is told that the wrapper is not final. One class of ours serves many views, so a view gets the name of the JDK's commonest view of that interface.
- **Left:** `getClass()` itself, so a look-up by exact class misses, and so does a class that the JDK prints in a concatenation.
- **Test:** `UnseenWeavingIT`. **Cost:** more library methods are woven at the start.
