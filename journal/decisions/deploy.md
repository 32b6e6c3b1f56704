# Probes, alerts and Kubernetes

## The problem

Off loopback the HTTP port needs a client certificate, and Kubernetes's probes cannot present one. There was no image or manifest,
and the manual's four alerts had never been through a Prometheus. Only the chosen options below were built.

## Probes

| Option | Verdict |
|---|---|
| `oneheap probe` as an `exec` probe | Starts a JVM in the server's container every few seconds |
| Make the HTTP port's certificate optional | Strangers would finish handshakes there, with one check of the path between them and the metrics. A network policy could not tell the two apart |
| **A plain port that says only yes or no** | Chosen |

Each probe opens a TLS link to the server, and `safe-to-stop` three more. So strangers could have turned cheap requests into handshakes.
Callers now share a run, with 100 ms between runs. A cached answer would have been simpler, but could say "safe to stop" just after another server had stopped.

## The manifests

- **A job creates the heap.** The usual entry point, in which pod 0 initialises an empty volume, would make a second heap when that volume is lost.
- **Readiness is `/ready`.** With `/safe-to-stop`, one lost server would make all three unready. The `preStop` hook asks that instead.
  A server that is not ready itself skips the wait, since nobody relies on it.
- **Readiness waits a minute**, for DNS caches. `minReadySeconds` would pace a rollout, but a disruption budget does not heed it.

No container engine was at hand. `PodsIT` therefore reads the files and runs their commands as processes, and the manifests were applied to a bare API server with its controllers.

## Alerts

The old alerts summed over every server that Prometheus knew, so one heap's active could hide another heap's outage. The rules now go by job.

The first tests for `promtool` gave no `interval`. Version 2.42 then saw none of their series, and only the alert for missing targets fired.

Installing Debian's package starts a service on all addresses, so `.ci/run` only unpacks it.
