# An object that was shared during deserialization stayed empty

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a `readResolve` interned a card, and its customer was saved as "null has 0".
- **Cause:** the stream sets real fields last, with `Unsafe`, after the image was taken.
- **Fix:** `ObjectStreamClass` reports each object whose fields it has set. If that is shared, the values go to its slots, under the thread's lock or else the object's guard.
- **Not taken:** throwing, since the empty object is saved by then.
- The first fix missed an array that one of its own elements shares. `readArray` now reports those too.
- **Test:** `PastTheWeavingIT`. **Cost:** a type test for each deserialized object.
