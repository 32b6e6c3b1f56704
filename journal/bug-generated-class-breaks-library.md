# Classes that serializers generate were refused

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** Afterburner and Fory threw for any class of the named packages, with nothing shared.
- **Cause:** they define classes there in a format older than Java 7's. It has no stack maps, so every method was replaced by a throw.
- **Fix:** such a class is woven like an outsider that uses the program's fields. Only array elements need the types, so those throw if the array is shared. Its own instances cannot be shared.
- **Not taken:** computing the frames, which needs the supertypes of classes that have no class file.
- **Test:** `UnseenWeavingIT`. **Cost:** none.
