# The agent loaded Hibernate's lazy references

**Found** by an independent, model-run trial of a Spring Boot service with JPA, made as a new user would.

**Showed.** A program that shared no entity got `LazyInitializationException` only under the agent: from a parallel stream over lazy references, `synchronized` on one, `System.identityHashCode` and `Field.get`.

**Cause.** The agent adds `oneheapHandle()` to each entity, and its hooks call that. Hibernate's proxy overrides every method, and loads the row to pass the call on.

**Fix.** As a proxy's class is defined, `LazyReferenceWeaver` takes out its overrides of the added methods. The proxy then answers from its own field.
Making those methods final was not tried. Spring warns of each final method that it cannot proxy.

**Cost.** A proxy no longer stands for its entity if that is shared. In one JVM the two are different objects too.

**Test.** The case of this name.
