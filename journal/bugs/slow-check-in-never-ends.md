# slow-check-in-never-ends

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a node whose check-in took over 2 s to send hung up and started again, for ever.
- **Cause:** the server said nothing meanwhile. A resent batch shared its frame with the check-in, so the server did not know whose bytes were arriving; and claims came in short frames, with the pings queued behind them.
- **Fix:** the check-in has a frame of its own. The server sends a pong whenever bytes are arriving and no ping or renewal has been answered for half a second.
- **Test:** `SlowLinkIT.aCheckInThatTakesSecondsToSendIsWelcomed`.
- **Cost:** one frame for each check-in.
