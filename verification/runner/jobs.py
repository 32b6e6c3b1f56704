"""Lists every check of the project as a job that can run by itself."""

import os
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SYSTEM_TESTS = ROOT / "verification/system-tests"
SIMULATOR = ROOT / "verification/simulator"

# What a thread sees differs most on several stripes.
ON_THREE_STRIPES = {"atomicity", "atomics", "cache", "calls", "coordination", "delegation", "executor", "shipping", "tasks", "watch"}
# These rest on hooks inside the JDK.
WHOLE_ON_JAVA_25 = {"atomicity", "coordination", "tasks"}

# A system test's own JVM only gives orders, and would spend up to half of its time optimizing.
DRIVER_OPTIONS = ["-XX:TieredStopAtLevel=1"]
# A test runs up to a dozen JVMs, and most fail if one stalls for 3 s. See journal/decisions/one-test-queue.md.
USUAL_CORES = 4
# A class that is tagged "busy" keeps several JVMs under full load.
BUSY_CORES = 8


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    directory: Path = ROOT
    alone: bool = False
    """Whether it starves whatever runs beside it."""
    cores: int = USUAL_CORES
    has_ports: bool = True
    is_slow: bool = False
    """Whether it runs only with --slow."""


def all_jobs() -> Iterator[Job]:
    for class_path in sorted(ROOT.glob("*/*/target/test.classpath")):
        yield from module_jobs(class_path.parents[1])
    yield Job("lint", ["verification/lint"], has_ports=False)
    yield Job("model", ["verification/model/check"], cores=1, has_ports=False)
    for case in sorted(ROOT.glob("verification/cases/*/*/run")):
        name = f"{case.parts[-3]}/{case.parts[-2]}"
        yield Job(f"cases/{name}", ["verification/cases/judge", name], is_slow=case.parts[-3] == "slow")


def module_jobs(module: Path) -> Iterator[Job]:
    unit_tests = sorted(module.glob("src/test/java/**/*Test.java"))
    if module == SIMULATOR:
        for test in unit_tests:
            # It has one thread, and a clock of its own.
            job = junit(module, test.stem, unit_options(module), select(module, test))
            yield replace(job, cores=1, has_ports=False)
    elif unit_tests:
        chosen = [argument for test in unit_tests for argument in select(module, test)]
        yield junit(module, "unit", unit_options(module), chosen)
    for test in sorted(module.glob("src/test/java/**/*IT.java")):
        job = junit(module, test.stem, [], [*select(module, test), "--exclude-tag=alone"])
        yield replace(job, cores=BUSY_CORES) if '@Tag("busy")' in test.read_text() else job
        if module == SYSTEM_TESTS:
            yield from variants(test)


def variants(test: Path) -> Iterator[Job]:
    """The further runs of a system test: on several stripes, on newer JDKs, and alone."""
    package, source = test.parent.name, test.read_text()
    chosen = select(SYSTEM_TESTS, test)
    whole = [*chosen, "--exclude-tag=alone"]
    if package in ON_THREE_STRIPES or test.stem in {"FollowingBackupIT", "MendingIT", "BacklogsIT"}:
        yield junit(SYSTEM_TESTS, f"{test.stem}@3-stripes", ["-Dstripes=3"], whole)
    for version in (21, 25):
        name = f"{test.stem}@java-{version}"
        options = [f"-Dchild.java.home={os.environ[f'JAVA_{version}_HOME']}"]
        if version == 25 and package in WHOLE_ON_JAVA_25:
            yield junit(SYSTEM_TESTS, name, options, whole)
        elif "newer-java" in source:
            yield junit(SYSTEM_TESTS, name, options, [*chosen, "--include-tag=newer-java"])
    if '@Tag("alone")' in source:
        yield junit(SYSTEM_TESTS, f"{test.stem}@alone", [], [*chosen, "--include-tag=alone"], alone=True)


def select(module: Path, test: Path) -> list[str]:
    return ["--select-class", ".".join(test.relative_to(module / "src/test/java").with_suffix("").parts)]


def unit_options(module: Path) -> list[str]:
    return [f"@{file}" for file in module.glob("src/test/jvm.options")]


def junit(module: Path, name: str, options: list[str], selection: list[str], alone: bool = False) -> Job:
    """Runs tests as Surefire and Failsafe would, without the seconds that Maven takes to start."""
    java_home = os.environ["JAVA_HOME"]
    libraries = (module / "target/test.classpath").read_text().split(os.pathsep)
    class_path = [f"{module}/target/test-classes", f"{module}/target/classes"]
    # The starter has Spring Boot 3's actuator only to compile against.
    class_path += [jar for jar in libraries if "/spring-boot-actuator/3." not in jar]
    command = [
        f"{java_home}/bin/java",
        "-ea",
        f"-Dchild.java.home={java_home}",
        f"-Dproject.root={ROOT}",
        f"-Doneheap.agent.jar={ROOT}/client/agent/target/oneheap-agent.jar",
        *(f"-Dboot.jar={jar}" for jar in sorted(module.glob("target/*-boot.jar"))),
        *(DRIVER_OPTIONS if module == SYSTEM_TESTS else []),
        *options,
        *("-cp", os.pathsep.join(class_path)),
        *("org.junit.platform.console.ConsoleLauncher", "execute"),
        *("--disable-banner", "--disable-ansi-colors", "--details=testfeed", "--fail-if-no-tests"),
        *selection,
    ]
    return Job(f"{module.name}/{name}", command, module, alone)
