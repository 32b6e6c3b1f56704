# An overwritten range moved a slot whose offset was remembered

## The problem

The store's short cut for batches of sets had begun to treat neighbouring slots as one range, and to ask only whether that range kept its size.
But a body of over 512 values has the offset of every 128th slot remembered. Swapping slots 127 and 128 of a list of strings keeps the range's size, and moves slot 128.
The next change there was looked for at the old offset. It then overwrote the wrong bytes, or stopped the server with "unknown value tag".
Servers remember different offsets, so mirrors could also have differed.

It was found by reading, minutes after it was written, and was in no release. `NaiveTwinTest` passed with it: its neighbouring sets hardly ever trade sizes exactly.

## The fix

A range stops at each multiple of 128. The two halves then change size, and such a batch gets a full plan, which moves the offsets.
Giving up ranges would have done too, but they are what made the short cut cheaper for a small object, and those have no such slot.

`ObjectStoreTest.swappingNeighboursOfTwoSizesInALongBodyMisplacesNoLaterSet` fails without the fix.
