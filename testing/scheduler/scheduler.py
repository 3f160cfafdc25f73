"""One queue of jobs, longest first, that starts as many as the cores can carry."""

import contextlib
import enum
import os
import queue
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import costs
from cores import Cores
from costs import Cost
from scratch import scratch_for

HERE = Path(__file__).resolve().parent
# A group is busiest as it starts, so no two start together.
STAGGER_S = 0.1
CORES_A_TURN = 4


class Needs(enum.Enum):
    """What a job waits for. Those with servers get cores of their own, and the rest use what is left idle."""

    NOTHING = enum.auto()
    # One of many that compute. If all began at once, the longest would get too small a share, and end last.
    A_TURN = enum.auto()
    CORES = enum.auto()


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    log: Path
    timeout_s: int = 0
    environment: Mapping[str, str] = field(default_factory=dict)
    needs: Needs = Needs.CORES
    # It gets a TMPDIR of its own, usually in memory.
    has_scratch: bool = True

    @property
    def expected(self) -> Cost:
        return costs.known(self.name) or costs.UNKNOWN


@dataclass
class Ended:
    job: Job
    succeeded: bool
    cost: Cost


@dataclass
class Running:
    process: subprocess.Popen[bytes]
    # Gives back its cores and deletes its scratch.
    held: contextlib.ExitStack


class Scheduler:
    def __init__(self, at_once: int | None = None, confines: bool = False) -> None:
        self.cores = Cores(confines)
        self.at_once = at_once or sys.maxsize
        self.waiting: list[Job] = []
        self.running: dict[Job, Running] = {}
        self.ended: queue.Queue[Ended] = queue.Queue()

    def close(self) -> None:
        """Ends the jobs that are still running."""
        for it in self.running.values():
            it.process.terminate()
        for it in self.running.values():
            it.process.wait()
            it.held.close()

    def add(self, job: Job) -> None:
        self.waiting.append(job)

    def run(self) -> Iterator[Ended]:
        """Yields each job as it ends. More may be added meanwhile."""
        while self.waiting or self.running:
            if self.ended.empty() and (job := self.next_job()):
                self.start(job)
                time.sleep(STAGGER_S * (job.needs is Needs.CORES))
            else:
                ended = self.ended.get()
                self.running.pop(ended.job).held.close()
                yield ended

    def next_job(self) -> Job | None:
        for needs in Needs:
            alike = (it for it in self.waiting if it.needs is needs)
            # None overtakes a job that does not fit, or the heaviest would be left until last.
            job = max(alike, key=lambda it: it.expected.wall_s, default=None)
            if job and self.has_room_for(job):
                return job
        return None

    def cores_for(self, job: Job) -> int:
        mean_use = job.expected.cpu_s / max(job.expected.wall_s, 1)
        return self.cores.wanted_for(mean_use) if job.needs is Needs.CORES else 0

    def has_room_for(self, job: Job) -> bool:
        alike = sum(it.needs is job.needs for it in self.running)
        match job.needs:
            case Needs.NOTHING:
                return True
            case Needs.A_TURN:
                return alike < len(self.cores.all) / CORES_A_TURN
            case Needs.CORES:
                return alike < self.at_once and self.cores_for(job) <= len(self.cores.free)

    def start(self, job: Job) -> None:
        self.waiting.remove(job)
        began, held = time.monotonic(), contextlib.ExitStack()
        held.callback(self.cores.give_back, own := self.cores.take(self.cores_for(job)))
        usable = ",".join(map(str, self.cores.usable_with(own)))
        scratch = {"TMPDIR": held.enter_context(scratch_for(job.name))} if job.has_scratch else {}
        job.log.parent.mkdir(parents=True, exist_ok=True)
        with job.log.open("w") as log:
            process = subprocess.Popen(
                [sys.executable, "-I", HERE / "supervise.py", str(job.timeout_s), usable, *job.command],
                env={**os.environ, **scratch, **job.environment},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.running[job] = Running(process, held)

        def await_end() -> None:
            cpu_s = float(process.communicate()[0] or 0)
            self.ended.put(Ended(job, process.returncode == 0, Cost(time.monotonic() - began, cpu_s)))

        threading.Thread(target=await_end, daemon=True).start()
