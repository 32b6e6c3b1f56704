# A task's block was blamed for a copy that it never used (fixed)

- **Found** by the check of the promises. A request started a lasting thread and changed a copied attribute. It got status 500, with no fault.
- **Cause:** a library can change a copy unseen, so each change during a task's block counted as that block's. Its batch then needed the session, which the request held, and both were refused.
  A body of `atomically` that threw in such a task failed the request too.

| Option | Verdict |
|---|---|
| Count only what the block's hooks have seen | No: a text that a library has kept would no longer be dropped with a block that fails |
| Excuse a change if another thread's hook ran during the block | Not enough: a hook precedes its write, so the block may begin between the two |
| **Excuse it if the block's thread has used no copy, and another thread has** | Chosen. That other use may also be earlier than the block, if a dispatch was running or another block has the copy |

- **Cost:** two counts at each hook on a copy's object. Not timed.
- **Test:** `HandedCopiesIT.aTasksBlockThatNeverUsesACopyIsNotBlamedForAChangeToIt`. All four rows failed before.
- **The price:** if a library changes a copy unseen in such a block, while another thread of the request uses the copy, the change may be saved apart from the block. That was a refusal, and is now part of [library-changes-copy-unseen](library-changes-copy-unseen.md).
