# The substitutes' names reached JSON and XML

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** Jackson's type ids and `XMLEncoder` named `ShareableArrayList`, which no other JVM can read. Gson passed over an adapter for `HashMap`.
- **Cause:** woven code creates a subclass at each `new`. That was also final, so Jackson left out the type id of a list at the root.
- **Fix:** `NameWeaver` gives woven callers of `getName` and its kin, and `XMLEncoder`, the JDK's name. Gson alone also gets the JDK's class from `getClass`. The subclasses are not final.
- **Tried and undone:** a false `getClass` for all, in "Give every caller of getClass the JDK's class". A library with a fast path for `ArrayList`, which reads its private fields, then copied a shared list of two as an empty one, with no exception. An `equals` that compares classes took twice as long.
- **Wrappers and views:** a synchronized wrapper and a concurrent key set get the JDK's name too, and Jackson is told that the wrapper is not final. One class of ours serves many views, so a view gets the name of the JDK's commonest view of that interface.
- **Left:** `getClass()` itself, so a look-up by exact class misses, and so does a class that the JDK prints in a concatenation. An iterator and the halves of a read-write lock, which nothing writes out, keep their own names. No safe fix is left: whoever is told the JDK's class may read fields that are empty.
- **Test:** `UnseenWeavingIT`. **Cost:** more library methods are woven at the start.
