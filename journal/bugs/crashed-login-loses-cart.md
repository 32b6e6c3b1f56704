# A node that died or stopped during a login took the cart with it (partly fixed)

- **Found** by an independent, model-run test of the Spring Boot starter and the example shop.
- **Showed:** a visitor's node was killed or stopped during a login. The next login found a new, empty session. The old one was still in the heap, under an id that no client had.
- **Cause:** a login saved its change of id at once, and only its answer carries the new id. Two more saves and the login's listeners lay in between.
  With `server.shutdown=immediate`, a login even went on to change the id after its connection had closed.

## The fix

**An orderly stop loses nothing.** `IdChanges` stops just before the web server. It refuses further changes of id with a 503, and waits for the answers of those under way. That covers `migrateSession` and a program's own `changeSessionId` too.
The plain servlet filter does the same: on Tomcat as it is destroyed, and on Jetty, which has closed its connections by then, from a listener to the server.

**A first login is one batch.** It keeps the locks of both ids' keys, so its change stays unsaved, and its entry in the index waits too. Whatever first saves any write of that request saves the change of id with it.
So the old id has either the session with nothing of the login, or no session. If that batch fails, the visitor keeps the old cookie.

With `migrateSession` that batch has the old session's end and the new one's attributes. Filing a new session makes a batch, so the empty successor is added first.
The first two tries still saved early. One lacked the lock of the new id. The other noted the login before its first write, so an inner release took it for saved.

It is narrow on purpose. Any other change of id is still saved at once: its request may run long, or give the new id to other nodes, and a session that has a user must be deletable without a wait.

- **Cost:** a stop takes up to 1 s longer after a login. Each release on a request's thread reads one more thread-local. A login makes one save, where it made three, and two with `migrateSession`.
- **Tests:** `LostLoginsIT`, and `ContainersIT.aContainerThatIsStoppedAnswersARequestThatHasChangedAnId`.

## What that left

The answer could still be lost after that batch: by a kill in those milliseconds, after a listener's own block, or in the network.

### The old id alone allows no safe fix

Safe means that the old id never reaches the logged-in session, takes anything from it, or sees what was written after the login began. Take two runs:

1. The login is saved, and its node dies just before the answer leaves. The visitor asks another node with the old id.
2. The node dies just after the answer has left, so the visitor is logged in. Someone who had planted the old id sends that same request.

The save must precede the answer, which confirms it. No step both sends an answer and tells the heap of that, so the heap holds the same in both runs, and the other node acts alike in both.
A cart that it gives the visitor in the first run goes to the stranger in the second. A cart is shared objects, so that is either the live cart or a second claim on its seats.

A program's own `changeSessionId`, and a second login, have that window from the call onwards. The call is promised to take effect on every node at once: the program may pass the new id on,
and an old id that has a user must be dead when it returns, also if the node then dies. Putting that save off would revive a stolen login.

These were judged by reasoning, and not built:

| Design | Why not |
|---|---|
| The old id keeps the session until the new one is used | That is session fixation |
| The old id keeps a copy from before the login | A cart is shared objects. A shallow copy shows later writes, and a deep one has its seats twice, and frees them as it ends |
| Undo a login whose new id is unused | Whoever planted the id could log the visitor out and take the cart, with what the login had written to it |
| Move the cart at a second login of the same user | No stranger gains. But the login page has made a new session by then, with a cart of its own, and only the program could merge two. The old id would also take from the logged-in session |
| Give the visitor a secret first, by a 307 that repeats the login | It breaks clients that follow no redirect, and one-time codes, which would be checked twice |

## A second reading

A second, model-run reading found that the two runs prove no impossibility. A fresh secret that comes with the login form, or a repeat of the credentials, would tell them apart. Neither was tried.

One study then called the rest the same as in one JVM, by a run that dropped a login's answer. But the complaint is a node's crash, which one JVM's sessions do not outlive at all.
That study also ruled out the secret: whoever can plant an id can plant that too.

## The second fix: repeat the credentials

A session notes digests of the ids that its visitor had before, in the batch that gives it its own. It forgets them at the first request with that id, once it has a user. Until then it is an *orphan*.
A session that is begun for a dead id notes that id too, since a login page replaces the visitor's cookie. A login with a dead id looks for orphans among its user's sessions, takes their attributes, and ends them.
The old id alone gets an empty session, so the argument above stands. `LostLogins` has the code.

It covers a first and a second login, `migrateSession`, a program's `changeSessionId` on a session with a user, and a repeated login that is itself lost.

| Choice | Why, and what lost (by reasoning) |
|---|---|
| Find orphans by the index of users | A map from old ids would cost each login one more key, and need its own cleaning |
| Move the attributes | Adopting the orphan would swap the session under a login that has it in hand |
| Tell no attribute's listener | `valueUnbound` would free the cart's seats |
| Look before the login is listed | Otherwise two logins with one stale cookie could each wait for the other's lock |
| Leave an orphan out of `maximumSessions` | With `maxSessionsPreventsLogin`, it kept its own user out until it expired |
| A new attribute wins, unless it is empty | The visitor saw it last. But a login page that shows a session-scoped cart makes an empty one |
| A new session that takes nothing over is no orphan | In the first try it was. Parallel logins with one stale cookie, as by "remember me", then ended each other's sessions |
| The new session also notes the orphan's id | In the first try it did not. An answer that was only late then left the visitor with an id that led nowhere |
| Only from level 3 | An older node would use the new id and leave the note, so a session in use would pass for an orphan |

- **Cost:** one small save at the first request after a login. A login with a dead id reads each of its user's sessions.
- **Tests:** `LostLoginsIT`.

## What is left

A session that has no user when its change of id is saved is lost with that answer. That is a program's `changeSessionId` for a visitor whom the store knows by no name, or a login whose node dies between saving the change and storing the user.
No password can then tell the visitor from whoever planted the id, so the two runs above apply. `LostLoginsIT.aChangeOfIdWithNoUserWhoseAnswerIsLostLeavesTheCart` is expected to fail.

## A password took over a second factor

An independent, model-run reading found that the second fix gave away too much. A visitor logs in by password, and then passes a second factor. The program marks that in the session and changes its id, as it should.
Until the new id was used, anyone with the old id and the password got the mark. That is the very person whom a second factor must stop. The manual only warned of it.

| Option | Verdict |
|---|---|
| Leave behind the attributes that the request has set | Not enough: a flag in a session-scoped bean looks like a seat in a cart |
| Compare the two logins' authorities | A program's own mark is no authority |
| **Only a first login leaves an orphan** | Chosen. A program changes the id of a user's session because it has gained a right, and a password does not prove that one |

A first login may itself check a second factor, as for a trusted device. So the attributes that it adds, or gives another plain value, stay behind too. The repeated login sets its own.
An object that replaces an older one still moves, since a login may merge two carts. So does a mark inside an older object, which the manual says.

- **Tests:** `LostLoginsIT.aPasswordTakesOverNoSecondFactorThatWasPassedAfterTheLogin` and `norOneThatTheLoginItselfHasMarked`. Both failed before.
- **The price:** a later change of id whose answer is lost loses the cart again. `aLaterChangeOfIdWhoseAnswerIsLostLeavesTheCart` is expected to fail. It and the first of those tests make the same calls, and need opposite answers.

A further, model-run reading of this entry agrees with both remainders. With no user, or with only a password for a session that has gained more, the visitor has nothing to show that the stranger lacks.
