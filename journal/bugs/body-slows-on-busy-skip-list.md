# An atomic body's puts slow down on a busy skip list (open)

- **Found** by an independent, model-run test of the fix for [skip-list-refuses-unread-key](skip-list-refuses-unread-key.md), on real processes.
- **Shows:** a body reads 4,000 keys of a skip list, while another thread keeps writing one other key. Its 4,000 puts then took 8.7 s, under the list's lock. With no other writer they took 0.6 s. On 0.3.0, 5,000 puts beside a writer took 0.4 s.
- **Cause:** `EntryReads.hasMissed` looks each written key up in every version that the body has read.
- **Not fixed,** for want of time. A read of one key could be noted under an earlier version in which that entry is the same.
- **Test:** the slow case of this name.
