# A large move stops a follower with the room that the manual asks for (open)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** with `--max-size` of four backups, a move of nearly all the data stopped the follower in three runs of three. A restart goes on, and nothing in the heap is lost.
- **Cause:** during a move, both stripes' snapshots hold the moving data, and so does the target's log. With the old snapshots that is four backups.
- **Fix:** none yet. The follower could put new snapshots off until the move has ended, which needs three.
- **Test:** the open case of this name.
