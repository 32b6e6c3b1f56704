# An atomic body that threw inside a delegated call lost updates, or doubled the call (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** after one such call, three increments on the holder counted as one. And 200 calls that were undone on the holder counted 231 to 264 times.
- **Cause:** drafts have two ways back: an atomic body's mark, which copies each edit, and a call's undo, which the edits carry. A copy lost its undo, and the call's list kept the edit that was thrown away.
  So an object's count of drafts fell below zero, or the call's earlier writes outlived its undo.
- **Fix:** a copy keeps its undo, and going back to a mark puts the copies in the call's list.
- **Test:** `DelegationIT.anAtomicBodyThatThrowsInsideACallLeavesNothingBehind`. **Cost:** none outside such a body.
