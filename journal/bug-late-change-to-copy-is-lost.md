# `setAttribute` saved nothing once its request had ended (partly fixed)

**How it showed.** A background thread marked a copied order as paid and set it. Other nodes read it as unpaid.

**Cause.** Setting the same object was left to the request's next save, which never came.

**Fix.** `setAttribute` saves a changed object at once, through whichever view of the session it is called.

**Test.** `CopiesIT.settingAChangedObjectSavesItAfterItsRequest`.

**Also.** A change in place after the response, with no `setAttribute`, is still saved only if that node serves the next request. The object is unshared, so no
write to it passes through OneHeap, and polling could only save it some time after the program had reported success.
