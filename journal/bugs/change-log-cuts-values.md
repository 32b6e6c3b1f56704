# The log of changes cut values at 200 characters (fixed)

- **Found by:** an independent, model-run test of the guards.
- **Showed:** a change to the end of a longer text was logged as two equal texts.
- **Cause:** the line was cut as for a terminal.
- **Fix:** a line has up to a million characters of each value. Beyond that the command says so before it asks.
- **Cost:** longer lines.
- **Test:** `MendingIT.aValueOfTheRightTypeIsSavedAndLogged_andAnyOtherChangesNothing`.
