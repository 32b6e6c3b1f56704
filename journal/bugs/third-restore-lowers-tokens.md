# Fencing tokens fell at a third restore (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** with right clocks, tokens fell at a restore with `--no-clock-ran-ahead` that followed one with `--highest-token`.
- **Cause:** a margin worth three days was added to a token that the calendar already explained. No restore that goes by the calendar could pass that for three days.
- **Fix:** the commands pass on the token's era only if the calendar does not lead past it. The margin and the replay of logs are unchanged. Rewording the option's condition would only have weakened the promise.
- **Test:** the case of this name.
- **Cost:** just below the calendar's era, the margin over the given token is only their distance. A token that no resource has seen can be passed too late. That takes an earlier restore on a clock that was ahead by just the time since, within as many seconds as actives changed after the last token seen.
- **Left:** a heap that 45bfa442 restored with `--highest-token` leads the calendar for three days. Give that option again within those.
