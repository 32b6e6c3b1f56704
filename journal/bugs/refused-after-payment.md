# A request that had charged a card was told to try again

**Found by** an independent, model-run test of the connectors.

**How it showed.** A train was busy. A request charged the card and got a 503 with `Retry-After`, and its repeat charged again. Its controller was outside the agent's packages, or it had caught `LockBusyException` and then paid.

**The cause.** Only the named packages report their calls of libraries, so code that the agent cannot see looked idle. Calls after the exception were not looked at, and a filter's calls were forgotten on purpose.

**The fix.** `Place.isRepeatable` decides every 503 by [one rule](../decisions/when-to-say-try-again.md), and is asked again as the request ends. A call of `heap.atomically` with a time limit no longer fails its request when the bound refuses it, so the program that catches the exception gives its own answer.

**The cost.** A request that has run unwatched code, or whose filter calls a library, now waits beyond the bound. Up to three quarters as many again wait before more like them are kept out.

**The test.** `BusyLocksIT`: `soDoesOneThatHasPaidInUnwatchedCodeOrAFilter_andMoreLikeItAreKeptOutUnpaid`, `aRequestThatCatchesItsRefusalAndPaysIsNotToldToAskAgain` and `noRepeatIsAskedAfterAnUnwatchedInterceptor_orASavedTask`.
