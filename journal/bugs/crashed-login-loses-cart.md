# A node that died or stopped during a login took the cart with it (partly fixed)

- **Found** by an independent, model-run test of the Spring Boot starter and the example shop.
- **Showed:** a visitor's node was killed or stopped during a login. The next login found a new, empty session. The old one was still in the heap, under an id that no client had.
- **Cause:** a login saved its change of id at once, and only its answer carries the new id. Two more saves and the login's listeners lay in between.
  With `server.shutdown=immediate`, a login even went on to change the id after its connection had closed.

## The fix

**An orderly stop loses nothing.** `IdChanges` stops just before the web server. It refuses further changes of id with a 503, and waits for the answers of those under way. That covers `migrateSession` and a program's own `changeSessionId` too.

**A first login is one batch.** It keeps the locks of both ids' keys, so its change stays unsaved, and its entry in the index waits too. Whatever first saves any write of that request saves the change of id with it.
So the old id has either the session with nothing of the login, or no session. If that batch fails, the visitor keeps the old cookie.

It is narrow on purpose. Any other change of id is still saved at once: its request may run long, or give the new id to other nodes, and a session that has a user must be deletable without a wait.

- **Cost:** a stop takes up to 1 s longer after a login. Each release on a request's thread reads one more thread-local. A login makes one save, where it made three.
- **Tests:** `LostLoginsIT`.

## What is left

The answer can still be lost after that batch: by a kill in those milliseconds, after a listener's own block, or in the network. `LostLoginsIT.aLoginWhoseAnswerIsLostLeavesTheCart` is expected to fail.

A request with the old id then comes from the visitor who missed the answer, or from someone who planted that id while the visitor got it. The heap holds the same in both runs, and the requests are alike.
So whatever gives the cart to the first gives it to the second. These were judged by reasoning, and not built:

| Design | Why not |
|---|---|
| The old id keeps the session until the new one is used | That is session fixation |
| The old id keeps a copy from before the login | A cart is shared objects. A shallow copy shows later writes, and a deep one has its seats twice, and frees them as it ends |
| Undo a login whose new id is unused | Whoever planted the id could log the visitor out and take the cart, with what the login had written to it |
| Move the cart at a second login of the same user | No stranger gains. But the login page has made a new session by then, with a cart of its own, and only the program could merge two |
