# Two nodes' own mailboxes were `==`

Found by a model acting as a tester of ordinary programs. The fix for [`static-constant-loses-identity`](static-constant-loses-identity.md) caused it.

- **How it showed:** Each node listed a static final record with a list in a shared map, and sent to each entry that was not its own. While both lists were empty, it skipped the other's. A balance of -1 was also `==` to a constant `new BigDecimal("-1")`, which has [another entry](equal-values-taken-for-one.md).
- **Cause:** `ConstantTwins` took two objects from one field for one while they were equal.
- **Fix:** It does so only if they have the same data all the way down, can never change, and hold no lock of their own.
- **Test:** `StaticConstantsIT.twoNodesConstantsThatCanChangeStayTwo`.
- **Cost:** A stored constant array, or one with a mutable field, is again not `==` to another node's, as in the last release. `aStoredArrayOrMutableObjectIsTheConstantThatItWas` shows that.
