# No alert fired for a store that was full of small objects (fixed)

- **Found by:** a model's reading of the manual, and then shown on real processes.
- **Showed:** a store refused batches for lack of room for objects, and `OneHeapStoreFull` stayed silent.
- **Cause:** both of the store's alerts tested only bytes, and no metric gave the room for objects.
- **Fix:** they also test `oneheap_store_objects_ratio`.
- **Cost:** one more number at the end of a server's vitals, which an older reader passes over.
- **Test:** `alerts-test.yml`, which `PrometheusIT` runs, and `JavaHeapTest.theVitalsSayHowFullOfObjectsTheStoreIs`.
