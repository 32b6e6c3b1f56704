package io.oneheap.bench.servers;

import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.stream.Collectors;

/** The servers of a peer that clients call, and its processes on this machine. */
public record PeerServers(List<Address> called, List<Long> pids) implements Servers {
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
