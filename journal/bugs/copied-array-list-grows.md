# A copied Arrays.asList could grow (fixed)

**Found** by a model while fixing or testing other bugs.

**How it showed.** In a copied attribute, `add` on a result of `Arrays.asList` worked once the copy was rebuilt. One JVM throws.

**Cause.** It was stored as an `ArrayList`.

**Fix.** It is stored under its own class, and rebuilt over a new array. The list is made before its elements, so they may still refer to it.

**Test.** `FaithfulCopiesTest.aListOfAnArray…`.

**Cost.** A list that an earlier release has stored stays an `ArrayList`. Release 61f5d626 knows the new name, and makes an `ArrayList` of it.
