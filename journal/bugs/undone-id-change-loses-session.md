# A change of id in a body that threw lost the client its session (fixed)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a body of `heap.atomically` called `changeSessionId`, and then threw. The response set the cookie to the new id, which named nothing.
- **Cause:** the heap undid the change, but the request's `HttpSession` and its cookie kept the new id.
- **Fix:** on the request's own thread, both go back to the old id with the body's other changes. Listeners hear of that as another change of id.
- **Test:** `RequestsIT.aChangeOfIdThatIsUndoneLeavesTheClientItsSession`.
- **Cost:** none.
