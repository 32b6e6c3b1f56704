# A session copies a constant whose changeable parts are behind a read-only view (open)

- **Found** by a model acting as a tester of the refusal of [changeable constants](bug-session-copies-mutable-constant.md). It is a regression: the tester's program is right on the release.
- **Shows:** a `static final` hall keeps its seats in a `Collections.unmodifiableList`, and changes them in synchronized methods. `setAttribute` does not refuse it. Each session gets a copy of the hall, while the seats become shared. The copies' monitors exclude nothing, so the second buyer of the last seat gets a `BatchRefusedException`. The constant's own methods throw `UnlockedWriteException` when they change a seat in a request with no session.
- **What works:** the same hall in a bean's field. With `List.of`, the constant is refused.
- **Cause:** `isNoChangeOfIts` in `Copier` skips a view, so that a constant principal with read-only roles can be stored. `Shapes.reaches` does not look behind what is skipped.
- **Likely fix, not tried:** pass over the view and its backing container, and still judge the elements.
- **Test:** the case `open/view-hides-changing-constant`, which shows the `UnlockedWriteException`.
