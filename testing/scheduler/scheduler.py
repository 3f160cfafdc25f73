"""One queue of jobs, longest first, that starts as many as the cores can carry."""

import os
import queue
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
# Servers work in bursts, and one that waits for a core looks slow to its peers. So a job is allotted this
# many times its mean use. See journal/ci-in-one-queue.md.
HEADROOM = 1.5
# Even an idle group syncs to the one disk, and has hundreds of threads.
MIN_CORES = 1.0
# A group is busiest as it starts, so no two start together.
STAGGER_S = 0.1


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float

    def line(self, name: str) -> str:
        return f"{self.wall_s:.0f} {self.cpu_s:.0f} {name}"


# A job that has not been measured starts early and gets room to spare.
UNKNOWN = Cost(wall_s=90, cpu_s=90)
COSTS = {
    name: Cost(float(wall_s), float(cpu_s))
    for wall_s, cpu_s, name in (line.split(maxsplit=2) for line in (HERE / "costs").read_text().splitlines())
}


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    log: Path
    timeout_s: int = 0
    environment: Mapping[str, str] = field(default_factory=dict)
    # It only computes, at a low priority, so it needs no cores of its own.
    gives_way: bool = False

    @property
    def expected(self) -> Cost:
        return COSTS.get(self.name, UNKNOWN)


@dataclass
class Ended:
    job: Job
    succeeded: bool
    cost: Cost


class Scheduler:
    def __init__(self, at_once: int | None = None) -> None:
        self.cores = len(os.sched_getaffinity(0))
        self.at_once = at_once or sys.maxsize
        self.waiting: list[Job] = []
        self.running: dict[Job, subprocess.Popen[bytes]] = {}
        self.ended: queue.Queue[Ended] = queue.Queue()

    def close(self) -> None:
        """Ends the jobs that are still running."""
        for process in self.running.values():
            process.terminate()
        for process in self.running.values():
            process.wait()

    def add(self, job: Job) -> None:
        self.waiting.append(job)

    def run(self) -> Iterator[Ended]:
        """Yields each job as it ends. More may be added meanwhile."""
        while self.waiting or self.running:
            job = max(self.waiting, key=lambda it: (it.gives_way, it.expected.wall_s), default=None)
            # None overtakes a job that does not fit, or the heaviest would be left until last.
            if job and self.ended.empty() and self.has_room_for(job):
                self.start(job)
                time.sleep(STAGGER_S)
            else:
                ended = self.ended.get()
                del self.running[ended.job]
                yield ended

    def cores_for(self, job: Job) -> float:
        wanted = HEADROOM * job.expected.cpu_s / max(job.expected.wall_s, 1)
        return min(max(wanted, MIN_CORES), self.cores / 2)

    def has_room_for(self, job: Job) -> bool:
        jobs = [it for it in (*self.running, job) if not it.gives_way]
        return len(jobs) <= self.at_once and sum(map(self.cores_for, jobs)) <= self.cores

    def start(self, job: Job) -> None:
        self.waiting.remove(job)
        began = time.monotonic()
        job.log.parent.mkdir(parents=True, exist_ok=True)
        with job.log.open("w") as log:
            process = self.running[job] = subprocess.Popen(
                [sys.executable, "-I", HERE / "supervise.py", str(job.timeout_s), *job.command],
                env={**os.environ, **job.environment},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
            )

        def await_end() -> None:
            cpu_s = float(process.communicate()[0] or 0)
            self.ended.put(Ended(job, process.returncode == 0, Cost(time.monotonic() - began, cpu_s)))

        threading.Thread(target=await_end, daemon=True).start()
