# What the fixes for wrong answers cost

Moments for every call, the check on lost updates, tasks, stack checks and unwinding all touch the path of a request. The aim was
under 5%. Each was timed alone on a busy machine, where each looked like noise. Together they were not.

Plain `booking`, 8 nodes of 64 threads on 12 cores and servers on 8, JDK 17, on an otherwise idle 32-core EPYC. Three alternating runs of
10 s each, after 25 s of warm-up:

| | 54028c1 | ad30fe3, with the fixes and no tuning |
|---|---|---|
| Closed loop, requests/s | 129,000; 140,000; 142,000 | 109,000; 118,000; 115,000 |
| Node CPU for a request at 25,000/s, µs | 150; 149; 149 | 185; 188; 179 |
| Time that the nodes spent compiling, at 25,000/s | 1 to 2% | 5 to 7% |
| Server CPU for a request, µs | 109; 110; 111 | 110; 111; 111 |
| Bytes for a request | 1,178; 1,166; 1,182 | 1,215; 1,208; 1,214 |
| p99 at 25,000/s, ms | 5.3; 9.7; 13.2 | 5.9; 5.3; 5.6 |

So they cost 17% of the closed loop, all of it on the nodes. Part of that is a longer warm-up, since the compilers were still at work.
The lesson: time the sum on a quiet machine, because five changes that are each within the noise are not.
