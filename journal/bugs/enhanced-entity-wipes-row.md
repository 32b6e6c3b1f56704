# An enhanced JPA entity read as nulls, and wiped its row

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** One JVM stored `session.getReference(...)`. The next read it as empty, and `merge` wrote that to the database.
- **Cause:** Only Hibernate's transient interceptor knows that fields are unloaded. With none, Hibernate takes all for loaded.
- **Fix:** `LazyEntities` asks the interceptor at the store, and refuses an entity with anything unloaded. Refusing every entity with an interceptor is simpler, but stops loaded ones, which are right. An unloaded entity that is already stored cannot be told from an empty one.
- **Test:** The case `enhanced-entity-wipes-row`, with the real Hibernate.
