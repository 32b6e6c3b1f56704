# The cache's pass missed members of bundles

After a garbage cycle, a node goes once over its cache to drop what no root reaches. The pass counted its steps, and broke each bundle up by queueing the members at the end.
A root that stayed was then met twice, and the last members not at all. Garbage among them stayed cached, and so alive, until the next cycle. No answer was wrong.

It was found by reading. The pass now meets a bundle's members with their root. `CacheTest.aPassMeetsEachMemberOfEachBundleOnce` fails without that.
