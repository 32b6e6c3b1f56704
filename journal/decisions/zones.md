# Zones

## The problem

A model-run trial as a new user listed twelve machines zone by zone. `init --stripes 8` put two or three servers of every stripe in one zone, and said nothing. Losing any zone would have stopped stripes.

## Options

| For | Option | Verdict |
|---|---|---|
| Where zones are kept | In the heap's saved list of stripes | Not built. It needs a level, and a command to label a running cluster |
| | A setting that maps hosts to zones | Not built. A second list goes stale, and servers on loopback share a host |
| | **After each address in the cluster's file** | Chosen. `stripes add` already prints those lines. The price: a command that is given only `--servers` knows no zones, so the moved server's own warning is the backstop |
| A server whose stripe is crowded | Refuse to start, as for two servers on one host | Not chosen. An operator who labels an old cluster must be able to restart it, and to mend it one move at a time |
| | **Warn in its log and in `status`** | Chosen. For the same reason, a move judges only the server that moves |
| The layout | Round robin over a list that is interleaved by zone | Not built. It crowds stripes once zones differ in size |
| | **Each stripe takes the three least loaded machines in three zones, fuller zones first** | Chosen. With no zones it gives the old layout. `ZonesTest` tries random sizes |
| Kubernetes | `ScheduleAnyway` | Not chosen: it would crowd a zone silently |
| | **`DoNotSchedule`, with a skew of 1** | Chosen. Machines need a zone label. No Kubernetes has applied this constraint yet |

The case `zone-loss-stops-stripes` loses a zone, disks and all, under load. No call threw, and all 39,234 acknowledged changes of its first run were there once.
