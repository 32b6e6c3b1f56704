# Scripts and `MemorySegment.copy` used dead fields and elements

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a Nashorn script read 0 for 40 and lost its write. A copy into a shared array changed nothing.
- **Cause:** `jdk.dynalink` makes its handles inside the JDK. An array that the JDK takes as an `Object` was assumed to be only read.
- **Fix:** the linker's two classes are woven like `java.beans`. `MemorySegment.copy` and images' `getDataElements` refuse a shared target.
- **Test:** `PastTheWeavingIT` has the linker and an image; the case of this name has Nashorn and `MemorySegment`. **Cost:** none.
