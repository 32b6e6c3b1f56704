# A session copied a constant whose changeable parts were behind a read-only view (fixed)

- **Found** by a model acting as a tester of the refusal of [changeable constants](session-copies-mutable-constant.md). It was a regression: the tester's program is right on the release.
- **Showed:** a `static final` hall kept its seats in a `Collections.unmodifiableList`, and changed them in synchronized methods. `setAttribute` did not refuse it. Each session got a copy of the hall, while the seats became shared. The copies' monitors excluded nothing, so the second buyer of the last seat got a `BatchRefusedException`.
- **Cause:** the copier skipped a view, so that a constant principal with read-only roles could be stored, and did not look behind it. Found while fixing that: it also took every part that it cannot copy for fixed, such as an object that is not `Serializable`, an `AtomicInteger` or a queue.
- **Fix:** `ConstantParts` passes over a view and what it wraps, and judges the elements. It judges a part that cannot be copied by its fields, or by its class if that is the JDK's. Spring Security's `User` now counts as fixed.
- **Test:** `CopiesIT.aConstantIsRefusedIfAPartCanChange`, whose seven cases all fail without the fix, `aConstantWithFixedPartsIsStored`, and the case `fixed/session-copies-mutable-constant`.
- **Cost:** more constants are refused [though nothing changes them](unchanged-constant-is-refused.md).
