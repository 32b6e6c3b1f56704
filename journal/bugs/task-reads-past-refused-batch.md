# A task read the old half of a refused batch

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. A section read one field of its node's unsaved batch, and handed a task over. The batch was refused, and the task read another of its fields as it was before.
A task took on its parent's dependencies only for an object with overlays, which the refusal had removed.

A task's read now throws if a parent's dependencies have failed, and that parent has a draft of the object, as it has of each that the batch changed. `DoomedParentScenariosTest` tests it.
