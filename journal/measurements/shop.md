# The first figures of `shop`

At 25a1d9ff, on 32 EPYC cores: `shop --rate 10000,0 --seconds 6 --warm-up 20 --server-cpus 0-7 --node-cpus 8-19`, with 8 nodes of 32 threads and 100,000 baskets.
The three took turns, three times, and every audit passed. The machine's host was busy in OneHeap's first run. Its nodes' compilers were still at work for 22 to 98% of the time, so these are not warm figures.

| | OneHeap | `valkey-locks-cached` | `hazelcast-locks-cached` |
|---|---|---|---|
| Closed loop, a second | 8,572 / 10,100 / 12,533 | 19,865 / 17,612 / 21,093 | 23,386 / 21,798 / 25,987 |
| Its node CPU, µs | 1,297 / 1,099 / 883 | 329 / 376 / 311 | 349 / 371 / 315 |
| Its p99 of a seat request, ms | 1,876 / 1,647 / 1,434 | 1,868 / 2,056 / 1,745 | 647 / 639 / 518 |
| Its median young pause, ms | 139 / 144 / 137 | 81 / 62 / 74 | 82 / 92 / 83 |
| p99 at 10,000 a second, ms | Fell behind / fell behind / 301 | 41 / 61 / 38 | 53 / 43 / 44 |

OneHeap serves under half of Hazelcast's rate, and nobody holds 10 ms. It has not been profiled yet. The leads:

- Its nodes' cores are full, at about 15 times `booking`'s CPU a request.
- It makes 0.7 fetches a request, and sends 9,700 bytes, against none and 1,300 in `booking`. So a node's 12,500 baskets probably do not fit its cache of 512 MB once they are decoded.
- No hold can be shipped, so the busiest train's lock moves.
