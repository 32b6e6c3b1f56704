# shipped-section-uses-holders-state: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a shipped section cloned the holder's transient fields, counted in the holder's `modCount`, and built an exception's message from the holder's thread-local.

**Cause:** no guard covered `clone` or a field of a JDK superclass, and packing an exception called its `getMessage`.

**Fix:** the first two trap. An exception travels as its raw fields, so an override runs on the caller.

**Test:** `ShippingIT`. **Cost:** a section that changes a subclass of `AbstractList` stays in place.
