"""Which cores belong to which job."""

import math
import os

# Servers work in bursts, and one that waits for a core looks slow to its peers. So a job is allotted this
# many times its mean use. See journal/ci-in-one-queue.md.
HEADROOM = 1.5
# One core in this many belongs to no job, and takes the bursts of all. See journal/a-dependable-gate.md.
SHARED_ONE_IN = 8


class Cores:
    """Unless `confines`, or on a machine too small to share some cores, this only keeps the count."""

    def __init__(self, confines: bool) -> None:
        self.all = sorted(os.sched_getaffinity(0))
        shared = len(self.all) // SHARED_ONE_IN * confines
        # The lowest, since a case that crowds a core on purpose takes the highest that it may use.
        self.shared, self.free = self.all[:shared], self.all[shared:]

    def wanted_for(self, mean_use: float) -> int:
        return max(1, min(math.ceil(HEADROOM * mean_use), len(self.all) // 2))

    def take(self, count: int) -> list[int]:
        taken, self.free = self.free[:count], self.free[count:]
        return taken

    def give_back(self, own: list[int]) -> None:
        self.free += own

    def usable_with(self, own: list[int]) -> list[int]:
        return self.shared + own if self.shared and own else self.all
