"""Runs the lanes that `.ci/run` declares on standard input, each once those that it follows have passed.

Arguments choose lanes. By default, all are run.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "testing/scheduler"))

import costs
from scheduler import Ended, Job, Needs, Scheduler

LOGS = Path("target/ci")
KINDS = {
    "builds": Needs.NOTHING,
    "computes": Needs.NOTHING,
    "computes_each": Needs.A_TURN,
    "serves": Needs.CORES,
    "serves_each": Needs.CORES,
}
# Only so that a hung job is named. Builds and simulations have no limit, as they take hours on 2 cores.
SERVING_TIMEOUT_S = 7200
IS_MEASURING = bool(os.environ.get("WRENFIELD_CI_MEASURE"))
UNMEASURED = """error: this job has no line in testing/scheduler/costs, so its cores cannot be allotted.
`.ci/shake --unmeasured` adds lines for reproductions and tests of processes.
`WRENFIELD_CI_MEASURE=1 .ci/run LANE` measures any lane."""
BEGAN = time.monotonic()
SKIP = re.compile(r"(^|\.\.\. )skipped\b.*: ", re.MULTILINE)
FAILURE = re.compile(r"^    (held|BROKEN|ERROR): |panicked at|gave up waiting|^error|FAILED")
VERDICT = re.compile(r"    (held|BROKEN|skipped): ")


@dataclass
class Lane:
    kind: str
    name: str
    after: list[str]
    jobs: list[Job] = field(default_factory=list)
    ended: list[Ended] = field(default_factory=list)
    began_s: float = float("inf")
    ended_s: float = 0

    @property
    def has_passed(self) -> bool:
        return 0 < len(self.jobs) == sum(it.succeeded for it in self.ended)

    def job(self, *case: str) -> Job:
        needs = KINDS[self.kind]
        path = "/".join([self.name, *(re.sub(r"[/ ]", "_", it) for it in case)])
        name, command = " ".join([self.name, *case]), [".ci/run", "--call", self.kind, self.name, *case]
        if needs is Needs.CORES and not (IS_MEASURING or costs.known(name)):
            command = ["sh", "-c", 'echo "$0"; exit 1', UNMEASURED]
        return Job(
            name=name,
            command=command,
            log=LOGS / f"{path}.log",
            timeout_s=SERVING_TIMEOUT_S if needs is Needs.CORES else 0,
            needs=needs,
            has_scratch=self.kind == "serves_each",
        )

    def plan(self) -> list[Job]:
        if not self.kind.endswith("_each"):
            return [self.job()]
        command = [".ci/run", "--call", self.kind, f"list_{self.name}"]
        listed = subprocess.run(command, capture_output=True, text=True)
        if listed.returncode or not listed.stdout.strip():
            sys.exit(f"cannot list the cases of {self.name}:\n{listed.stderr}")
        return [self.job(case) for case in listed.stdout.splitlines()]


def chosen_lanes(names: list[str]) -> dict[str, Lane]:
    declared: dict[str, Lane] = {}
    for kind, name, *rest in map(str.split, sys.stdin):
        if kind not in KINDS or name in declared or rest[:1] not in ([], ["after"]):
            sys.exit(f"declare {name} once, as `lane {'|'.join(KINDS)} {name} [after LANE...]`")
        declared[name] = Lane(kind, name, rest[1:])
    wanted, chosen = list(names or declared), {}
    for name in wanted:
        if name not in declared:
            sys.exit(f"no lane is called {name}; choose among {', '.join(declared)}")
        if name not in chosen:
            chosen[name] = declared[name]
            wanted += declared[name].after
    return chosen


def outcome_of(lane: Lane, ended: Ended) -> str:
    if not ended.succeeded:
        return "FAILED"
    was_skipped = lane.kind == "serves_each" and SKIP.search(ended.job.log.read_text(errors="replace"))
    return "skipped" if was_skipped else "passed"


def report(lane: Lane, ended: Ended) -> None:
    print(f"[{lane.ended_s:4.0f} s] {outcome_of(lane, ended)} in {ended.cost.wall_s:.0f} s: {ended.job.name}")
    if ended.succeeded:
        for line in ended.job.log.read_text(errors="replace").splitlines():
            if lane.kind != "serves_each" or SKIP.search(line) or VERDICT.match(line):
                print(f"    {line}")
    sys.stdout.flush()


def summarise(lanes: list[Lane]) -> None:
    jobs = sorted((it for lane in lanes for it in lane.ended), key=lambda it: it.job.name)
    costs.write({it.job.name: it.cost for it in jobs}, LOGS / "costs")
    failed = [it.job for it in jobs if not it.succeeded]
    for job in failed:
        print(f"\n===== {job.name} failed. This is {job.log}:\n{job.log.read_text(errors='replace')}")
    print(f"\n{'lane':20} {'jobs':>5} {'began, s':>9} {'took, s':>9} {'CPU, s':>9}")
    for lane in sorted(lanes, key=lambda it: it.began_s):
        if not lane.ended:
            print(f"{lane.name:20} did not run")
            continue
        took_s, cpu_s = lane.ended_s - lane.began_s, sum(it.cost.cpu_s for it in lane.ended)
        outcome = "passed" if lane.has_passed else "FAILED"
        print(f"{lane.name:20} {len(lane.jobs):5} {lane.began_s:9.0f} {took_s:9.0f} {cpu_s:9.0f}  {outcome}")
    names = ", ".join(job.name for job in failed) or "none"
    # Once more, since a service may keep only the end of this output.
    for job in failed:
        lines = job.log.read_text(errors="replace").splitlines()
        why = [it.strip()[:300] for it in lines if FAILURE.search(it)][:3]
        print(f"{job.name} failed:", *why, sep="\n    ")
    print(f"After {time.monotonic() - BEGAN:.0f} s, the jobs that failed were: {names}")
    counts = Counter(outcome_of(lane, it) for lane in lanes for it in lane.ended)
    print(f"jobs: {counts['passed']} passed, {counts['FAILED']} failed, {counts['skipped']} skipped")


def note_costs(lanes: list[Lane], is_whole: bool) -> None:
    """A job that failed or was skipped keeps its line. A whole run drops the lines of jobs that are gone."""
    noted = {} if is_whole and all(0 < len(it.jobs) == len(it.ended) for it in lanes) else costs.read()
    for lane in lanes:
        for it in lane.ended:
            earlier = None if outcome_of(lane, it) == "passed" else costs.known(it.job.name)
            noted[it.job.name] = earlier or it.cost
    costs.write(noted)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    lanes = chosen_lanes(sys.argv[1:])
    at_once = int(os.environ.get("WRENFIELD_CI_AT_ONCE", 0))
    # Where the machine has other work, that may be on any core.
    scheduler = Scheduler(at_once, confines=not at_once)

    def queue_ready_lanes() -> None:
        for lane in lanes.values():
            if not lane.jobs and all(lanes[name].has_passed for name in lane.after):
                lane.jobs = lane.plan()
                for job in lane.jobs:
                    scheduler.add(job)

    with contextlib.closing(scheduler), contextlib.ExitStack() as at_the_end:
        if IS_MEASURING:
            at_the_end.callback(note_costs, list(lanes.values()), is_whole=not sys.argv[1:])
        queue_ready_lanes()
        for ended in scheduler.run():
            lane = lanes[ended.job.name.split()[0]]
            lane.ended.append(ended)
            lane.ended_s = time.monotonic() - BEGAN
            lane.began_s = min(lane.began_s, lane.ended_s - ended.cost.wall_s)
            report(lane, ended)
            queue_ready_lanes()
    summarise(list(lanes.values()))
    sys.exit(not all(lane.has_passed for lane in lanes.values()))


if __name__ == "__main__":
    main()
