# Native code used the dead fields of an object that it fetched itself

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** JNI called `Meter.current()`, read 0 for 5, and wrote a value that was dropped.
- **Cause:** only a native call's receiver and arguments were checked.
- **Fix:** every native method of a class that knows the named packages is wrapped. The wrapper throws if a static field of that class holds a shared object or array, and notes the call on its thread. A woven method that is about to return one, or what leads to one, looks whether its caller is native, and throws. That also covers a thread that native code has attached.
- **Not taken:** copying the state into the real fields for the call. Two threads with different drafts share those fields, and the copy would have to follow every reference.
- **A kept reference:** native code that had been given an object before it was shared went on using its dead fields. So an object or array that a native method was given, could reach, or returned cannot be shared later. That costs a weak entry for each. `UnwovenCodeIT.whatNativeCodeMayHaveKeptCannotBeShared` and the case `native-keeps-reference` show it.
- **What it finds by itself** (`native-finds-shared-itself`): no Java code runs when JNI follows another class's static field, so such a call looks like one that touches nothing. Only a native agent could watch the fields, and OneHeap is all Java. Refusing every native call would stop Netty and every compression library, which know nothing of the program's classes. So only a native method of the named packages is refused, until one line lists it. A C function that JNA binds gets no `JNIEnv`, and needs no line. A library's own finds remain a limit.
- **Test:** `UnwovenCodeIT.aNativeMethodOfTheNamedPackagesRunsOnlyIfItIsListed`. The case `native-reaches-shared` has the call-backs and the limit, since they need a C compiler.
- **Cost:** a test of a static flag at each return of an object, and a thread-local look-up once the program has called a native method of its own. Inside a call back, each such return looks at the stack. Native code that only called methods on such an object is now refused too, as it already was for arguments.

## A class that can get no wrappers

A loaded class can get no new methods, so one that an earlier agent had loaded kept its native methods, listed or not. So did a hidden class.

| Option | Verdict |
|---|---|
| Redefine the unlisted method as one that throws | The earlier agent may have called it already, and left a native thread running. Not built |
| Refuse only an unlisted method of the named packages | Built first, in 68ed142d. A listed or library's method then had only its callers' checks, which miss a call through an interface |
| Refuse every class that would have got a wrapper: the start ends, or the hidden class fails to load | Chosen. It is one rule. Classes in another agent's own loaders get no wrappers, so tracing agents still start. Listing OneHeap's agent first ends it |

`EarlyClassesIT` shows the refusals.
