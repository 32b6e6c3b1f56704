# A store kept growing at a steady peak (the intended pace, as far as it was run)

**Found** by a model, in the run at [the customer's size](../measurements/customers-size.md). A stripe of 7 GiB grew from 4.5 to 5.4 GiB in ten minutes.

**Cause.** A removed session stays while its handle lies in a node's old generation. A node with over 512 MiB of heap starts its JVM's collector only once a store is seven-eighths full.
That run ended below this mark.

**The longer run,** at 99fe21fb: three stripes of 1,000 MiB, 77% full of live data, and
`bench day --nodes 4 --sessions 200000 --rate 10000 --seconds 2100 --node-heap 6g`, seed 1921696622. Each node kept about 1.7 GB.
All processes shared four cores, which were full throughout, and served 5,257 requests a second.

| Minute | Stripe 0, MiB | |
|---|---|---|
| 0 | 770 | |
| 6, 12, 18 | 811, 842, 844 | A cycle ends every two minutes, and frees what the nodes' young collections let go of |
| 22 to 24 | 848 to 871 | The fullest stripe reaches 879, and the nodes run their first concurrent cycles under load |
| 25 | 803 | |
| 29, 33, 34 | 797, 826, 810 | |

The store turned at seven-eighths, and used 4 MiB of its last eighth. No write was refused, no call threw, and the audit passed.
The run made 110,481 sessions, about 1.8 times the spare room. Nothing was changed.

**Not shown.** The run met that mark only once. And the customer's stripes are seven times as large, and make garbage about ten times as fast:
their last eighth lasts about 8 minutes, against 10 here, while a cycle has seven times as much to mark.

**Tests.** `ChurnIT` and `CollectorPaceTest` cover the pace on small stores.

**Since then** a run of 200 nodes showed the growth again, and [the pace was changed](../decisions/garbage-at-scale.md). Small stores now turn well below seven-eighths. That is not yet shown at the largest size.

At 200 nodes, eight stores of 4.7 GiB have since [stayed level for half an hour](../measurements/half-an-hour-at-the-peak.md). One stripe of 30 GB has not been tried.
