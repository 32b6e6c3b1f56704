# Timed bodies were all called off

**Found** by an independent, model-run test at the limits. Three nodes overloaded a train with `heap.atomically`, a limit of 100 ms and a body of 400 ms. They made 3 sales in 15 s, and 36 with no shipping.

**Cause.** The holder knew of no limit, and began its oldest call, which had waited for nearly 1 s. The caller called it off 1 s after its limit, in mid-body. So nearly every run was refused.

**Fix.** At its limit the caller takes the call back. The stripe or the holder hands it back at once, unless its body has begun. If it has, the holder says so, and the caller does not call it off.

Sending the time that is left with each offer was not built. It would still call off every body of over 1 s, and a move needs calls taken back anyway.

The same three nodes then made 42 sales, and 41 with no shipping.

**Cost.** Two messages for each late call, and two more if it has begun. It needs level 4. A body of over 3 s is still sent back by the stripe, as any shipped section is.

**Test.** `CollapseTest.bodiesThatTakeLongerThanTheirTimeLimit`.
