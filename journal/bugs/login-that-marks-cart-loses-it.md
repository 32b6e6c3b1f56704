# A login that writes in the cart loses it with its answer (open)

- **Found** by an independent, model-run test of the changes to the starter, on real processes.
- **Showed:** a success handler wrote the member's name on the guest's cart. The answer was lost, and the repeated login had no cart. Release 0.3.0 gave it back, and so does a login that leaves the cart alone.
- **Cause:** [the fix for a second factor's mark](second-factor-mark-moves.md) leaves behind each attribute that leads to a write of the login. It cannot tell a name from a mark.
- **Not fixed yet.** Undoing that fix would give a second factor to a password. Moving the attribute as it was before the login would mend both, and was not tried.
- **Test:** the slow case of this name. `LostLoginsIT.aNodeThatDiesDuringARepeatedLoginLeavesTheCartToo` covered it until that fix.
