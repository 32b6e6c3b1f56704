# A `DelayQueue` accepted `nanoTime` through a helper

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a timer that was due did not come out on the next node.
- **Cause:** only the element's own classes were read.
- **Fix:** the agent hooks every call of `System.nanoTime`, in libraries too. A shared queue asks each new element for its delay, and refuses it if that reaches the hook through methods that all return a time. So a `getDelay` that only logs is accepted, and so is a clock that starts from the date, since nodes agree on it.
- **Wrong guess:** following calls in the bytecode, which stops at an interface such as a ticker's.
- **Not chosen:** shifting the clock to see whether the delay moves. A clock that remembers its highest reading would stay shifted.
- **Test:** `FairnessAndClocksIT`. **Cost:** one more `getDelay` for each element, and a load before each `nanoTime`.
