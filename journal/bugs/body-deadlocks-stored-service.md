# An atomic body deadlocked with a stored service's monitor

- **Found by:** an independent, model-run test of the changes to named monitors, before their release.
- **Showed:** `heap.atomically(List.of(office), office::sell)` beside a plain `office.sell()` hung at once, where 0.3.0 made 655 calls in 2 s. So it did for a lock in the service's field. A body that only listed the service did not keep out another node's instance: 75 of 84 additions were saved.
- **Cause:** since [a stored service keeps its names](stored-service-loses-its-lock.md), `synchronized` takes their locks and then the object's. `atomically` took only the object's, so a block inside it took them in the other order.
- **Fix:** `atomically` takes the names of all the objects that it lists first, in one order.
- **Cost:** such a body is not shipped.
- **Test:** `MonitorNamesIT.anAtomicBodyThatListsItTakesItsNamesFirst`.
