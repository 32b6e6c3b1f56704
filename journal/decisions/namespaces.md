# A namespace for each application

## The problem

A second application that also named a root `bookings` silently got the first one's, and one entry of its own class made the first one's search fail.
Sessions and Spring's caches had namespaces. Roots, named locks and executors had none.

## Options

Only the first was built.

| Option | Verdict |
|---|---|
| **One setting, which prefixes every root and named lock** | Two places in the runtime. Executors, caches, permits, services' monitors and sessions are built on those, so nothing can be forgotten |
| The same, but leaving out sessions and Spring's caches | A list to keep up. It would let an application opt in without logging its users out, but it loses its roots then anyway |
| `heap.namespace("freight")`, a view | A library or a bean that calls `Heap.connect()` would escape it |
| Default to `spring.application.name` | An upgrade would move running applications to empty roots, and old and new nodes would hold different locks for one name |

Unset, a name is stored as it always was. The servers know nothing of it.

## Names

The separator is `::` and not `/`, since programs already have roots such as `shop/bookings`. A namespace cannot contain a colon, so two namespaces never meet.

The setting is `node.namespace`. Plain `namespace` would have given a meaning to `ONEHEAP_NAMESPACE`, which a Kubernetes deployment may well have set already for its own use.
