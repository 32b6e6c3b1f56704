# A cached method with a `Pageable` always threw

**Found** by an independent, model-run trial of a Spring Boot service with JPA, made as a new user would.

**Showed.** With the starter, `@Cacheable List<String> names(Pageable page)` gave a 500 at every call. The message spoke of a `ConcurrentHashMap` that the program did not have.

**Cause.** `Keys` passed on any argument that was no collection or array, and the map then refused it.

**Fix.** `Keys` asks whether the map would take each part. If not, the method runs each time, and one warning names the class and says to give the annotation a `key`. That was already the rule for collections that cannot be keys.

**Cost.** Such a method is not cached until it has a `key`. Each look-up tests its arguments once more, which was not timed.

**Test.** `CacheChecks.unequalKeys`, which `CachingIT` runs.
