# `removeRoot` was saved apart from the block around it (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** an atomic body copied a root's orders to an archive, removed the root, and threw or died. The copy was undone and the removal was not, so the orders were lost. A snapshot could remove a root, and saw roots that were newer than itself.
- **Cause:** both calls used a strand of their own, which knew nothing of the caller's body, drafts or snapshot.
- **Fix:** a removal is a write by the caller, like one to a concurrent map. `root` looks through the caller's snapshot, and replaces within the batch a root that the body has removed.
- **Kept:** any other root that a body makes is saved at once. A static initializer may run inside the body and keep that root, and undoing it would leave the JVM with an object that no other node finds.
- **Not chosen:** refusing `removeRoot` in a body, which stops programs that are right today.
- **Broken by a second model,** and mended (`task-sees-removed-root`): a task of the body got the removed root, or hung, and a static initializer kept a replacement that was then undone. A task now sees the body's replacement. It throws if there is none, and so does an initializer.
- **Test:** `RemovingRootsIT`.
- **Cost:** a removal inside a block saves the block's earlier writes. In a `@Delegated` method it throws, as any other lock does.
