"""The file `costs`: each job's seconds on the clock and of CPU, by which it is queued and allotted cores."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

FILE = Path(__file__).with_name("costs")


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float


# A job that has not been measured starts early, and gets one core.
UNKNOWN = Cost(wall_s=120, cpu_s=60)


def key_of(job: str) -> str:
    """A reproduction has one line, whichever lane runs it."""
    return re.sub(r"^\w+ (?=\S+\.py)", "reproductions ", job)


def read() -> dict[str, Cost]:
    lines = (line.split(maxsplit=2) for line in FILE.read_text().splitlines())
    return {key_of(job): Cost(float(wall_s), float(cpu_s)) for wall_s, cpu_s, job in lines}


def write(costs: Mapping[str, Cost], file: Path = FILE) -> None:
    lines = sorted({key_of(job): cost for job, cost in costs.items()}.items())
    file.write_text("".join(f"{cost.wall_s:.0f} {cost.cpu_s:.0f} {job}\n" for job, cost in lines))


KNOWN = read()


def known(job: str) -> Cost | None:
    return KNOWN.get(key_of(job))
