package io.oneheap.peers;

import io.oneheap.bench.servers.Servers;
import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.stream.Collectors;

/** A peer's processes on this machine, and those of them that clients call. */
record PeerServers(List<Address> called, List<Long> pids) implements Servers {
  @Override
  public String addresses() {
    return called.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  @Override
  public List<Use> use() {
    return pids.stream()
        .flatMap(
            pid ->
                ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration()).stream()
                    .map(cpu -> new Use(pid.toString(), cpu.toNanos(), 0)))
        .toList();
  }
}
