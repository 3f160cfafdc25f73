"""What the scripts about tails share: servers that send one every few seconds, and a wait until the store lacks nothing."""

from typing import TypeVar

from group import Group, wait_for
from store_traffic import metric

G = TypeVar("G", bound=Group)


def with_quick_tails(group: G, seconds: int = 2) -> G:
    """Call before the servers start."""
    for server in range(1, group.count + 1):
        group.edit(group.config(server), r"\[tuning\]", f"[tuning]\ntail_after_s = {seconds}")
    return group


def await_tails(group: Group) -> None:
    """Until every shard says that a restore from the store would have all its reports."""

    def lacks_nothing() -> bool:
        readings.append(metric(group, "archive_lacks_seconds") == [0] * len(group.status()["shards"]))
        # A report that is under a second old counts as 0 too.
        return readings[-6:] == [True] * 6

    readings: list[bool] = []
    wait_for("the store to have every report", lacks_nothing, 180)
