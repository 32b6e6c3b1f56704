# Native code used the dead fields of an object that it fetched itself: fixed for call-backs and its class's static fields

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** JNI called `Meter.current()`, read 0 for 5, and wrote a value that was dropped.
- **Cause:** only a native call's receiver and arguments were checked.
- **Fix:** every native method of a class that knows the named packages is wrapped. The wrapper throws if a static field of that class holds a shared object or array, and notes the call on its thread. A woven method that is about to return one, or what leads to one, looks whether its caller is native, and throws. That also covers a thread that native code has attached.
- **Not taken:** copying the state into the real fields for the call. Two threads with different drafts share those fields, and the copy would have to follow every reference.
- **Left, as `native-finds-shared-itself`:** a reference that native code has kept, or finds in another class or through a library. No Java code runs when JNI reads or writes a field, and only a native agent can watch one, so a Java agent cannot tell such a call from one that touches nothing. The one fix left is to refuse every native call on a node, or to share no object that native code has ever seen. Both stop far more correct programs than they would save.
- **Test:** the case `native-reaches-shared`, since it needs a C compiler.
- **Cost:** a test of a static flag at each return of an object, and a thread-local look-up once the program has called a native method of its own. Inside a call back, each such return looks at the stack. Native code that only called methods on such an object is now refused too, as it already was for arguments.
