# The added interface made Spring choose the wrong kind of proxy

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a bean with `@Async` or `@Cacheable` and no interface could not be injected, with nothing shared.
- **Cause:** every woven class implements `Shareable`, and Spring takes any interface as a reason for a JDK proxy.
- **Fix:** `ListingWeaver` passes reflection's lists through `Listings`, in libraries too. Byte Buddy is exempt: it redefines classes from those lists, and the JVM refuses to drop an interface.
- **Test:** `UnseenWeavingIT`, and the case of this name with Spring itself. **Cost:** a pass over each list.
