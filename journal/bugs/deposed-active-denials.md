# deposed-active-denials (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A replaced active called its successor's objects collected: in a revalidation, with a grant that the node had already, and among a shipped section's needs.

**Cause.** Only a plain fetch waited for the ceiling.

**Fix.** Every answer with a copy asks `CopyTracker.isSettled`, and `Absences` sets it aside while the absence is uncertain. A revalidation waits as a fetch does.

**Tests.** `WrongDenialsTest`, `DeposedDenialScenariosTest`.
