# What the rules for threads, sessions and identity cost

The rules add tests to each lock and release, 24 bytes to each stored object, and hooks on `getClass` and on interface calls. Old and new ran alternately
on a quiet 32-core machine, with the commands in [earlier-benchmarks.md](earlier-benchmarks.md#while-the-request-path-was-rebuilt). Every audit passed.

| | 6a3c0785 | New | New commit |
|---|---|---|---|
| `booking`, closed loop, thousands a second | 58.6 / 63.6 / 77.2 | 51.7 / 63.3 / 69.6 | 800b2c1d |
| Its node CPU, µs | 206 / 193 / 155 | 238 / 192 / 173 | |
| At 25,000 a second: p99, ms | 15.6 / 6.4 / 18.6 | 17.5 / 10.1 / 93.7 | |
| Its node CPU, µs | 310 / 277 / 272 | 334 / 299 / 313 | |
| Four stripes, closed loop | 18.9 / 17.8 / 20.4 | 20.8 / 14.1 / 22.5 | f4816bab |
| `hot` | 41.4 / 42.3 / 50.0 | 49.1 / 52.1 / 46.9 | |

The medians of the closed loop are level. But at an equal rate the new code took 8 to 15% more node CPU in each pair, and had the worse p99 in each.
No rule was timed by itself. The p99 at 25,000 follows the number of young collections in the 10 s, each of which paused a node for 80 to 150 ms.

The fixes before these had cost a quarter. Thousands a second, with `--seconds 8 --warm-up 12` and no process tied to a core:

| Workload | `306ff557` | `61f5d626` |
|---|---|---|
| `booking` | 46.2 / 51.0 / 51.7 | 59.1 / 68.4 / 67.8 |
| `booking --stripes 3` | 26.4 / 29.4 / 29.2 | 32.0 / 40.1 / 44.7 |
| `hot` | 49.7 / 53.7 / 51.1 | 59.4 / 55.6 / 61.7 |
