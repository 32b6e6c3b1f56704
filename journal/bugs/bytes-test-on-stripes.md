# The test of a session's bytes failed now and then on three stripes (fixed)

Found by running `SessionsIT` with `-Dstripes=3`.

**How it showed.** A change to one field took 68 or 80 bytes at the median, against a limit of 64.

**Cause.** The test was wrong. After a save, a read on another stripe asks that stripe to catch up, and the test leaves those questions out.
It took each for 8 bytes. But the frame has a header of 4, and tells the node's highest stamp first, in another 8.
In 350 samples over 25 sessions, nearly all took 56 or 57 bytes plus a multiple of 20. So one question left 68, and two left 80.
How many there are depends on whether the session shares a stripe with the table and the clock.

**Fix.** The test leaves out 20 bytes for each. Its limit is as before, and on one stripe nothing is left out.
