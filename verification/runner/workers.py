"""Runs jobs from one queue, each on cores and ports that no other job has."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from jobs import ROOT, Job

LOGS = ROOT / "target/checks"
JOB_LIMIT_SECONDS = 1200


@dataclass(frozen=True)
class Worker:
    cores: list[int]
    ports: range


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    seconds: float


def share_machine(count: int) -> list[Worker]:
    """Divides this process's cores, and the ports of LOCAL_PORTS."""
    cores = sorted(os.sched_getaffinity(0))
    low, high = map(int, os.environ.get("LOCAL_PORTS", "12000-32000").split("-"))
    ports = (high - low) // count
    return [
        Worker(
            cores[i * len(cores) // count : (i + 1) * len(cores) // count],
            range(low + i * ports, low + (i + 1) * ports),
        )
        for i in range(count)
    ]


def log_of(job: Job) -> Path:
    return LOGS / f"{job.name}.log"


def run(jobs: list[Job], workers: list[Worker]) -> Iterator[Result]:
    """Starts the jobs in order, and yields each result as it comes."""
    waiting, idle = list(jobs), list(workers)
    running: dict[int, tuple[subprocess.Popen[bytes], Job, Worker, float]] = {}
    try:
        while waiting or running:
            while waiting and idle:
                job, worker = waiting.pop(0), idle.pop()
                process = start(job, worker)
                running[process.pid] = process, job, worker, time.monotonic()
            # Until it is waited for, no other process can take its id.
            ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            assert ended is not None
            process, job, worker, began = running.pop(ended.si_pid)
            end_group(process.pid, signal.SIGKILL)
            idle.append(worker)
            yield Result(job, process.wait() == 0, time.monotonic() - began)
    finally:
        for pid in running:
            end_group(pid, signal.SIGTERM)


def start(job: Job, worker: Worker) -> subprocess.Popen[bytes]:
    ports = f"{worker.ports[0]}-{worker.ports[-1]}"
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
