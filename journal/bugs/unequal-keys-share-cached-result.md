# unequal-keys-share-cached-result

- **Found by:** an independent, model-run test of the Spring starter.
- **Showed:** a `@Cacheable` method took a map whose `equals` also compared a customer. Bob got Ann's invoices. `new int[0]` and `new long[0]` shared a result too.
- **Cause:** `Keys` reduced every collection and array to its elements.
- **Fix:** a collection or a `SimpleKey` is reduced only if it equals its own plain copy, and hashes like it. That asks the object, so it also sees through `Collections.unmodifiableMap`, as a list of classes would not.
  Any other is not cached. Refusing it would fail right programs, such as one that passes a list of Hibernate's, which compares by identity.
  The types of a key's arrays are stored beside the result. In the key itself they would have hidden entries from the evictions of older nodes.
- **Test:** `CachingIT`, with `CacheChecks.unequalKeys`.
- **Cost:** such a method runs each time. Each collection in a key is copied once more. Keys that differ only in an array's type displace each other.
