# The layout of protocol, store, replication and the simulator

**Problem.** `ToStripe` and `ToNode` each listed every feature's messages, so no feature could
take its own part. `protocol` and `protocol.net` needed each other. The bucket layout was written in six classes
and the type table's format in two. `replication` had 52 classes in one package and `store` 26.

## Messages

Each feature has a class with its two directions, such as `LockMessages.ToStripe`, and a codec.
The high four bits of a tag name the feature, so a new message needs a number that is unique only in its own file.

| Option | Outcome |
|---|---|
| A codec object for each feature, behind a class that forwards | Rejected: 54 forwarding methods |
| One tag space, with each reader tried in turn | Rejected: two files could claim one tag |
| Writers as interfaces with default methods | Chosen. The cost is that `begin` is public |

The cycle was one reference, from `Party` to `Greeting`. The rule now belongs to `Greeting`.

## Layers

```
store:        index < memory < past, snapshot < batch < garbage < ObjectStore
replication:  disk < base < block < log, snapshot < storage < link, backup < election < role < Replica
```

Both modules were nearly layered already. Four references ran upward: `Log` took a whole
directory's contents, `Bytes` joined blocks, and the store's lower classes used two types that were
nested in higher ones, now `StoredVersion` and `Fate`.

`Replica`'s settings, status and state machine are in `base`, since every layer uses them.
`Link` and `LinkTable` refer to each other, inside one package.

## The simulator

```
world < trace < model < cluster < faults, workload < Simulation, the random run and the audit
```

`Simulation` held both the machines and the faults and workloads that use them, so nearly every class
was on one cycle. `SimulatedCluster` now has the machines, and `Simulation` extends it with the rest.
Nodes and their threads still refer to each other, inside `cluster`: the scenarios are written as `node.thread()`.

To show that nothing else changed, we compared the whole traces of 12 seeds before and after.
