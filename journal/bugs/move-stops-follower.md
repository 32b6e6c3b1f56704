# A large move stops a follower with the room that the manual asks for (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** with `--max-size` of four backups, a move of nearly all the data stopped the follower in three runs of three. A restart goes on, and nothing in the heap is lost.
- **Cause:** during a move, both stripes' snapshots hold the moving data, and so does the target's log. With the old snapshots that is four backups.
- **Fix:** a follower that runs out of room waits for any move to end, and copies the heap again. It stops if that does not fit either.
- **Not chosen:** putting snapshots off during moves. The log of a busy heap would then fill an archive that has room today.
- **Cost:** there is no moment from then until the new snapshots are copied: 10 s in the case, on three busy cores. The lag shows it. A follower with too little room tries one more copy before it stops.
- **Test:** the case of this name.
