# The substitutes' names reached JSON and XML

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** Jackson's type ids and `XMLEncoder` named `ShareableArrayList`, which no other JVM can read. Gson passed over an adapter for `HashMap`.
- **Cause:** woven code creates a subclass at each `new`. That was also final, so Jackson left out the type id of a list at the root.
- **Fix:** `NameWeaver` gives woven callers of `getName` and its kin, and `XMLEncoder`, the JDK's name. The subclasses are not final.
- **First try, undone:** a false `getClass` for all, in "Give every caller of getClass the JDK's class". A library with a fast path for `ArrayList`, which reads its private fields, then copied a shared list of two as an empty one, with no exception. An `equals` that compares classes took twice as long.
- **Wrappers and views:** a synchronized wrapper and a concurrent key set get the JDK's name too, and Jackson is told that the wrapper is not final. One class of ours serves many views, so a view gets the name of the JDK's commonest view of that interface.
- **Test:** `UnseenWeavingIT`. **Cost:** more library methods are woven at the start.

## `getClass` itself

`substitute-names-leak` stayed open, since a look-up by exact class still missed. The wrong guess was that whoever is told the JDK's class must be free to read its empty fields.
Each way to those passes a hook, so `JdkMembers` refuses them: reflection, `Unsafe`, `VarHandle`s and method handles. So it does for a private method such as `writeObject`, which serializers call.

| Hook after `getClass` | A library's `equals` | A bare `getClass` | Jackson 2.20, 100 rows of a list and a map each |
|---|---|---|---|
| None | 0.3 ns | 0.55 ns | 17.3 to 18.9 µs |
| Every call, testing `Shell.class.isAssignableFrom` | 13 to 15 ns | 13 to 14 ns | 34.5 to 37.2 µs |
| Only calls that matter, comparing the package's name (chosen) | 0.3 ns | 1.1 ns | 19.1 to 21.1 µs |

Each is the fastest batch of a run, for three runs on four cores of a busy machine, on JDK 17. Jackson's first rendering, with its weaving, took 450 to 630 ms of processor time in all three.

- The test for an interface scans a list each time that it fails. A package's name is an interned field of the class.
- `this.getClass()`, a class that is compared with that, and a check for null get no hook. That covers the usual `equals`.
- Jackson still pays about 2 ns for each value. Leaving it out would lose its `configOverride`, which goes by the exact class.
- A library's method that only asks for a class gets no other weaving.
- Mockito keeps the true class. It makes a spy by copying that class's fields, and ignores a refusal.

A wrapper, a view or a concurrent key set cannot extend the JDK's class, so it keeps its own, except to Gson. A caller that was told otherwise would fail on its cast.

## An attempt to break it

A lock or a queue never uses the JDK's fields, so they were first refused even while it was unshared. That stopped any tool that walks an object's fields, in a program that shares nothing.
Each read now fills them in from a JDK object with the same state, which `HasJdkTwin` gives. For a queue that is a copy, made at each read and kept while it is unchanged, so that `head` and `last` belong to one list.

Leaving the fields as they were would show a full queue as empty. A write is still refused, since it would have no effect: some programs set a `LinkedBlockingQueue`'s capacity that way.
`UnseenWeavingIT.anUnsharedLockOrQueueCanBeCopiedFieldByField` shows it.
