# A write was refused over a change that its thread had waited for and read (fixed)

- **Found** by a model acting as a tester, whose random right programs met 4 refusals in 22,648 blocks under a read lock. The last release has it too: 4 of 1,800 in a program that aims at it.
- **Showed:** on several stripes, a shipped section changes a cart. The thread's next block reads the new value and adds one, under another lock, and gets `BatchRefusedException`.
  Any hand-over of data through another stripe could do the same. Nothing was lost. An outer write lock hid it, since that excused the change.
- **Cause:** a read is dated as it begins. This one then waited for the cart's stripe, whose invalidation was dated later, and so counted as unseen.
- **Fix:** a read that ends in the core with the latest copy is dated then, and so is a write that has waited. The path with no mutex now loads its stripe's stamp before its date, which closes the same gap there.
- **Test:** `HandedOverScenariosTest`. Its plain read and its blind write fail without the fix.
- **Cost:** none measured.
