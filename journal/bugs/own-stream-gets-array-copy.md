# The program's own stream got a cut copy of a shared array (fixed)

- **Found** by an independent, model-run comparison of the product with the JDK's contracts. Through a variable of type `InputStream`, `read(page, 4, 3)` ran the program's method on an array of three. A stream that kept its array later wrote to the copy, and that was lost.
- **Cause:** the weaver took the call's declared type to mean that the JDK's code would run.
- **Fix:** for a shared array, `OwnReceivers` looks at the receiver. If its method is the program's, that gets the array itself. This covers `toArray`, `nextBytes` and the like too, and JDK methods whose contract is only to pass the array on.
- **Left as it was:** other wrappers, such as the buffered ones, promise no array or offset to the stream behind them. A library's stream still gets the range, so slices of a large array stay cheap.
- **Cost:** one more look at the filter of shared arrays, in such a call on any array.
- **Test:** `ArraysIT.theProgramsOwnStreamsGetTheArrayItself`.
