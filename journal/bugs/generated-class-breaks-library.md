# Classes that serializers generate were refused

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** Afterburner and Fory threw for any class of the named packages, with nothing shared.
- **Cause:** they define classes there in a format older than Java 7's. It has no stack maps, so every method was replaced by a throw.
- **Fix:** such a class is woven like an outsider that uses the program's fields. Only array elements need the types, so those throw if the array is shared. Its own instances cannot be shared.
- **Not taken:** computing the frames, which needs the supertypes of classes that have no class file.
- **Test:** `UnseenWeavingIT`. **Cost:** none.

## `generated-accessor-breaks`

- **Showed:** ReflectASM's accessors still failed to load, with nothing shared.
- **Wrong guess:** that an old class file has no stack maps. These have malformed ones, which the JVM ignores and ASM rejects.
- **Fix:** the weaver drops the maps of every class file older than Java 7's before it reads the code. It made no use of them.
- **Test:** `RefusalTest.stackMapsThatTheJvmIgnoresAreNoReasonToRefuse`. **Cost:** one more pass over such a class.
