# A method handle from a descriptor missed shared fields (fixed)

- **Found** by an independent, model-run test of the clients. A getter from `MethodHandleDesc.ofField` read 0 for 5.
- **Cause:** the JDK makes that look-up itself, where it is not woven.
- **Fix:** the result of `resolveConstantDesc` is guarded as a look-up's is.
- **Not seen:** a descriptor that adapts a field's handle with `asType` before it is resolved.
- **Also reported:** `XMLEncoder` writes less for a shared bean. It calls `Field.get` by reflection for a public field, which is refused, and it tells its listener so. Properties and arrays are right.
- **Test:** `JdkReflectionIT`.
