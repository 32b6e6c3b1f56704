
Run once since, unchanged, the case passed. So it does not reliably show this bug.
