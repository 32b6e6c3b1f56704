# A change to a copy was lost once its request had ended (partly fixed)

**How it showed.** A background thread marked a copied order as paid, with or without `setAttribute`. Other nodes read it as unpaid.

**Cause.** The change was left to the request's next save, which never came.

**Fix.** `setAttribute` saves a changed object at once, through whichever view of the session it is called. For a change in place,
`LateChanges` looks at the objects that requests have left, and at those that a kept session hands out. It looks before the
session's lock is recalled, so the next request on another node sees the change, and at growing intervals, for a node that no longer has the lock.
The thread may be in mid-change, so that save copies new parts and does not share them, or the thread's next write would throw.
A later request on that node has the same object, and its save could meet the thread in a collection. That failed the request, and dropped the object
with half of the thread's work saved. Such a save now tries again, for up to 10 s.

**Test.** `CopiesIT.settingAChangedObject…`, `aSaveWaitsOut…` and `aChangeInPlaceAfterTheResponse…`.

**Cost.** For sessions with a changeable copy of the program's: a recall waits for one local look, the lock no longer goes back ahead of
its recall, and there are about 120 looks in half an idle hour.

**Left.** A change in place to an object that was kept while another node changed the attribute, or that races with that node's request.
A long poll that has since taken the object over saves it only with its own output, which widens that race: saving for it could tear its blocks.
It is also lost if the node dies or evicts the session before the next look, or loses its lease in that save. `aChangeInPlaceToAnOutdatedObject…` shows the first.
Looking cannot refuse a write that has already returned. Only a barrier on each write could. The agent has one for the
program's fields, but none for a `StringBuilder`, a library's list or Spring's objects, and such a part is what makes an attribute a copy.
A barrier on the program's fields alone was not built, and is left to try.
