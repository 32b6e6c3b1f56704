"""Builds once, and then runs the style checks, the tests and the cases, longest first."""

import argparse
import json
import math
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from jobs import ROOT, Job, all_jobs
from workers import Result, log_of, run

SECONDS = Path(__file__).with_name("seconds.json")
# A test runs up to a dozen JVMs, and most fail if one stalls for 3 s.
# See journal/decisions/one-test-queue.md.
CORES_PER_JOB = 4
MOST_JOBS = 16  # More would leave each too few ports.
LINES_OF_A_FAILURE = 150


def main() -> int:
    parser = argparse.ArgumentParser(prog="verification/run", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="run only jobs whose names match")
    parser.add_argument("--no-build", action="store_true", help="use what the last run built")
    parser.add_argument("--quick", action="store_true", help="leave out the style checks")
    parser.add_argument("--slow", action="store_true", help="also run the cases in verification/cases/slow")
    parser.add_argument("--list", action="store_true", help="print the jobs' names, and run none")
    parser.add_argument("--record", action="store_true", help=f"keep the times in {SECONDS.name}")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    if not options.no_build and not build():
        return 1
    wanted = re.compile("|".join(options.patterns))
    known = list(all_jobs())
    jobs = [job for job in known if wanted.search(job.name) and not (options.quick and job.name == "lint")]
    jobs = [job for job in jobs if options.slow or not job.is_slow]
    if not jobs:
        parser.error("no job matches; --list --slow shows their names")
    if options.list:
        print(*(job.name for job in jobs), sep="\n")
        return 0

    seconds: dict[str, int] = json.loads(SECONDS.read_text())
    jobs.sort(key=lambda job: -seconds.get(job.name, math.inf))
    began = time.monotonic()
    results = run_all(jobs)
    if options.record:
        kept = {job.name: seconds[job.name] for job in known if job.name in seconds}
        kept |= {result.job.name: round(result.seconds) for result in results}
        SECONDS.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")

    failed = [result.job for result in results if not result.passed]
    for job in failed:
        print(f"\n==== {job.name}, from {log_of(job).relative_to(ROOT)}", *failure_of(job), sep="\n")
    print(f"\n{len(results) - len(failed)} of {len(results)} jobs passed in {time.monotonic() - began:.0f} s.")
    for job in failed:
        lines = failure_of(job)
        gist = lines[:4] if lines and lines[0].endswith(":: FAILED") else lines[-4:]
        print(f"FAILED {job.name}", *(line.strip()[:200] for line in gist), sep="\n  ")
    return 1 if failed else 0


def build() -> bool:
    """Goes through all of Maven's phases with no test chosen, and notes each module's class path."""
    began = time.monotonic()
    command = [
        *("mvn", "--batch-mode", "--quiet", "--threads", "0.5C", "--activate-profiles", "peers"),
        "-Dquick",  # The style checks are a job, so that no test waits for them.
        *("-Dtest=none", "-Dsurefire.failIfNoSpecifiedTests=false"),
        *("-Dit.test=none", "-Dfailsafe.failIfNoSpecifiedTests=false"),
        *("verify", "dependency:build-classpath", "-Dmdep.outputFile=target/test.classpath"),
    ]
    built = subprocess.run(command, cwd=ROOT, check=False).returncode == 0
    report("build", built, time.monotonic() - began)
    return built


def run_all(jobs: list[Job]) -> list[Result]:
    results = []
    for alone in (False, True):
        for result in run([job for job in jobs if job.alone == alone]):
            load = f"{result.busy_seconds / result.seconds:.1f} of {result.cores} cores"
            report(f"{result.job.name}  ({load})", result.passed, result.seconds)
            results.append(result)
    return results


def failure_of(job: Job) -> list[str]:
    """Returns what JUnit said of the failed tests, or else the end of the log."""
    log = log_of(job).read_text(errors="replace")
    tests = "".join(re.findall(r"^.* :: FAILED\n(?:\t.*\n)*", log, re.MULTILINE))
    lines = tests.splitlines()[:LINES_OF_A_FAILURE] or log.splitlines()[-LINES_OF_A_FAILURE:]
    return [line[:400] for line in lines]


def report(name: str, passed: bool, seconds: float) -> None:
    print(f"{'passed' if passed else 'FAILED'} {seconds:5.0f} s  {name}", flush=True)


if __name__ == "__main__":
    sys.exit(main())
