# The substitutes' names reached JSON and XML

- **Showed:** Jackson's type ids and `XMLEncoder` named `ShareableArrayList`, which no other JVM can read. Gson passed over an adapter for `HashMap`.
- **Cause:** woven code creates a subclass at each `new`. That was also final, so Jackson left out the type id of a list at the root.
- **Fix:** `NameWeaver` gives woven callers of `getName` and its kin, and `XMLEncoder`, the JDK's name. Gson alone also gets the JDK's class from `getClass`. The subclasses are not final.
- **Not taken:** a false `getClass` for all. A library might then read the JDK's private fields, which are empty once shared.
- **Left:** a synchronized wrapper is a proxy, and a concurrent key set has a class of its own. Their names still show, as do those of views and any from `Class.toString`, and a look-up by exact class in another library still misses.
- **Test:** `UnseenWeavingIT`. **Cost:** more library methods are woven at the start.
