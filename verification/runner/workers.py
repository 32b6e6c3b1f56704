"""Runs jobs from one queue, each on cores and ports that no other job has."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from jobs import ROOT, USUAL_CORES, Job

LOGS = ROOT / "target/checks"
JOB_LIMIT_SECONDS = 1200
MOST_PORT_RANGES = 16  # More would leave each job too few ports.
BUSY_COLUMNS = (1, 2, 3, 6, 7)  # user, nice, system, irq and softirq


@dataclass(frozen=True)
class Worker:
    cores: list[int]
    ports: range


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    seconds: float
    cores: int
    busy_seconds: float


class Machine:
    """Lends this process's cores, and the ports of LOCAL_PORTS, each to one job at a time."""

    def __init__(self) -> None:
        self.cores = os.sched_getaffinity(0)
        self.size = len(self.cores)
        low, high = map(int, os.environ.get("LOCAL_PORTS", "12000-32000").split("-"))
        count = min(max(1, self.size // USUAL_CORES), MOST_PORT_RANGES)
        width = (high - low) // count
        self.ports = [range(low + i * width, low + (i + 1) * width) for i in range(count)]

    def lend(self, job: Job) -> Worker | None:
        wanted = self.size if job.alone else min(job.cores, self.size)
        if len(self.cores) < wanted or (job.has_ports and not self.ports):
            return None
        worker = Worker(sorted(self.cores)[:wanted], self.ports.pop(0) if job.has_ports else range(0))
        self.cores -= set(worker.cores)
        return worker

    def take_back(self, worker: Worker) -> None:
        self.cores |= set(worker.cores)
        if worker.ports:
            self.ports.append(worker.ports)


def busy_seconds(cores: list[int]) -> float:
    """Returns how long these cores have worked since the machine started."""
    names = {f"cpu{core}" for core in cores}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[column]) for row in rows if row[0] in names for column in BUSY_COLUMNS) / os.sysconf("SC_CLK_TCK")


def log_of(job: Job) -> Path:
    return LOGS / f"{job.name}.log"


def run(jobs: list[Job]) -> Iterator[Result]:
    """Starts the first jobs that fit the free cores, and yields each result as it comes."""
    waiting, machine = list(jobs), Machine()
    running: dict[int, tuple[subprocess.Popen[bytes], Job, Worker, float, float]] = {}
    try:
        while waiting or running:
            for job in list(waiting):
                if worker := machine.lend(job):
                    waiting.remove(job)
                    process = start(job, worker)
                    running[process.pid] = process, job, worker, time.monotonic(), busy_seconds(worker.cores)
            # Until it is waited for, no other process can take its id.
            ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            assert ended is not None
            process, job, worker, began, busy = running.pop(ended.si_pid)
            end_group(process.pid, signal.SIGKILL)
            machine.take_back(worker)
            seconds, busy = time.monotonic() - began, busy_seconds(worker.cores) - busy
            yield Result(job, process.wait() == 0, seconds, len(worker.cores), busy)
    finally:
        for pid in running:
            end_group(pid, signal.SIGTERM)


def start(job: Job, worker: Worker) -> subprocess.Popen[bytes]:
    ports = f"{worker.ports[0]}-{worker.ports[-1]}" if worker.ports else ""
    limit = ["timeout", "--verbose", "--kill-after=10", str(JOB_LIMIT_SECONDS)]
    log_of(job).parent.mkdir(parents=True, exist_ok=True)
    with log_of(job).open("w") as log:
        return subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, worker.cores)), *limit, *job.command],
            cwd=job.directory,
            env={**os.environ, "LOCAL_PORTS": ports, "CASE_PORTS": ports},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


def end_group(leader: int, how: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, how)
