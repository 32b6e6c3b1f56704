# One user's late cookie or body reached another request (fixed)

**Found** by models acting as testers of other fixes: the cookie on Jetty, and the body, as `late-body-reaches-next-request`, on Tomcat.

**How it showed.** Alice's asynchronous request failed to save. On Jetty, Bob then got her cookie and a 500. On Tomcat, about one failure in 5,000 began Bob's body with her bytes.
61f5d626 does both.

**Cause.** A failed save completes the request while another thread has it, and the container then reuses its objects. Only output and a status under 400 were guarded,
and only by a check before the call, so a write under way landed afterwards.

**Fix.** Each call on the request, the response and their streams passes a `Fence`, which counts the calls under way once the request is asynchronous.
The 500 waits for those. When a failed request completes, the fence closes: setters do nothing, input and output throw `IOException`, and the request's getters throw.
Jetty tells no listener when it breaks a response off, so the dispatch that asks for that closes the fence itself.

| Not chosen | Why |
|---|---|
| `Connection: close` | Tomcat pools its objects across connections, and HTTP/2 has no such header |
| Sending the 500, and leaving `complete` to the program | Spring tells a program to leave that to the container after an `IOException`. With no time-out, the request would never end |

**Found while fixing it,** and fixed:

- A save that failed in another thread's write threw a runtime exception, and the client waited for the time-out. It now throws `IOException`, and ends the request.
- On Tomcat with HTTP/2, a committed response ended as a success if the dispatch that went asynchronous failed. It now breaks off in that test, but [not always](../decisions/rule-save-before-output.md).
- An error page that went asynchronous after a failed save was never completed.

**Test.** `ContainersIT.theThreadOfAFailedRequestReachesNoOtherRequest`, on both containers and both protocols, `anErrorPageMayBeAsynchronous`, and `FenceTest`. The tester's load then showed no wrong body in 45,163 failures.

**Cost.** Each call on a request or response goes through a proxy, and takes a monitor twice if the request is asynchronous.
The 500 waits for a read of the body that is blocked. Jetty calls no `AsyncListener` of a response that breaks off.
