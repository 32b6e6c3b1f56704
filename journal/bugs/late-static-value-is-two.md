# A decimal that a static block put in a map was two objects

**Found** by a model, in an attempt to break [the numbers of decimals](value-has-no-identity.md), which caused it.

- **Showed:** `cell.compareAndSet(RATES.get("bicycle"), next)` was false on every node but the one that had stored the rate.
- **Cause:** values were named as their field was set. A map that the static block filled afterwards was empty then.
- **Fix:** `StaticValues` looks at all of a class's static fields again as its initializer ends, and before that initializer stores anything in the heap. The walk's bound rose from 2,048 parts to 65,536, since it is no longer quadratic.
- **Test:** `StaticValuesIT`.

## What comes after the initializer

One JVM runs an initializer once, so what that leaves exists once. Nothing of the kind is known for later code.
Take `if (fee == null) fee = new BigDecimal(text)` and `fee = new BigDecimal(text)`, each run once on two nodes. The nodes make the same objects and the same calls to the heap in both programs.
One JVM has one decimal in the first and two in the second. So no answer to `==` suits both, and it is a [known issue](../../docs/reference/known-issues.md#identity-and-stored-classes), as it always was for objects of the program's own classes.

The harm was in `compareAndSet`, which the last release decided by content. It now throws if it finds an equal value from another JVM, and a static field of the named packages leads to the expected one.
That takes a search of those fields, but only after all the other tests have passed. A new equal decimal still just fails, as in one JVM.

The proof does not cover one class's initializer that fills another class's map. That is treated as later code.

| Option | Why not |
|---|---|
| Naming in the constructors of `BigDecimal` and its kin, while an initializer runs | It covers another class's map too. But the hook would make every decimal escape, and so slow unshared arithmetic. Not built |
| Naming at each `new` in an initializer | Six more bytes for each would take large tables past 64 KB of code. Not built |
| Refusing to store a value that a static got later | It stops `order.rate = Settings.rate`, which is right |
| Throwing at `==` | It stops `a == b \|\| a.equals(b)`, and would search the statics at each such comparison |
| Throwing at `==` only in a method that never calls `equals` | Built in `b8e7fc72`, and removed. The wrong answer became an exception, but so did `if (order.rate != rate) order.rate = rate`, which is right with either answer (`aComparisonThatOnlySparesAWriteIsNotRefused`) |

`StaticValuesIT.aValueThatIsLoadedOnceAfterTheInitializerIsOne` is expected to fail.
