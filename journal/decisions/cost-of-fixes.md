# What the fixes since 45bfa442 cost

Each benchmark ran three times on each commit, in turn, on one otherwise idle machine with 32 cores.

## Printing in the lock's order

`./oneheap bench hot --seconds 8 --warm-up 10 --sessions 10000`, with the options below. Each figure is one run's requests in its third second. The nodes were still compiling, so only the ratios count.

| Options | 45bfa442 | 99fc5076 |
|---|---|---|
| `--logging 100` | 45,425; 43,469; 49,601 | 15,104; 16,517; 18,927 |
| `--logging 10` | 43,309; 45,142; 54,970 | 31,890; 42,959; 38,302 |
| `--logging 100 --stripes 4` | 39,912; 43,762; 47,156 | 15,511; 16,585; 16,807 |

A hot lock whose sections all log serves just over a third of what it did. The likely causes were not timed apart: callers wake one another in turn, and the holder's own sections run in place.
