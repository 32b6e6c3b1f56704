# Fencing tokens fell after a restore if a clock had been ahead (fixed, up to three days)

- **Showed:** one start with the clock a day ahead, then a backup, two restarts and a restore gave out old tokens again.
- **Cause:** an era that is ahead of the clock only counts views, and a restore forgot those since the backup.
- **Fix:** `restore` and `recover` go on three days ahead of the clock. If the saved era leads by more than that, its lead is added.
- **Test:** `LostNumbersTest`.
- **What is left:** a clock that was more than three days ahead only in the lost time leaves no trace in the backup, and no fixed margin covers every such clock.
- **Wrong guess:** always adding the margin to the saved era. Margins then pile up, and restoring an older backup after a newer one lowers the tokens.
