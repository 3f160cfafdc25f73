"""What the scripts about the cost of the archive share: a large segment, and the servers' counts of their traffic."""

import base64
import json
import os
import re

from group import need, wait_for
from https import call
from readers_rig import Gateway
from stores_rig import Fleet


def counted(group: Fleet, name: str) -> float:
    """The sum of one of the archive's metrics over all servers."""
    total = 0.0
    for server in group.servers:
        status, text = call(group, server, "admin", "GET", "/metrics")
        need(status == 200, f"server {server} gave no metrics")
        total += sum(map(float, re.findall(rf"^wrenfield_archive_{name}\S* (\S+)$", text, re.MULTILINE)))
    return total


def save(gateway: Gateway, each: int, size: int) -> None:
    """Saves `each` random reports for every vehicle, in turns. All begin with `@@`, which `count_in` looks for."""
    names, a_turn = list(gateway.sessions), min(each, 20)
    in_a_batch = max(1, 500_000 // (a_turn * size))
    for done in range(0, each, a_turn):
        for first in range(0, len(names), in_a_batch):
            count = min(a_turn, each - done)
            batch = names[first : first + in_a_batch]
            gateway.save({it: [b"@@" + os.urandom(size - 2) for _ in range(count)] for it in batch})


def archive_and_rest(group: Fleet, url: str) -> int:
    """Archives all history, and returns its bytes. No sweep then reads an object, and every replica has its indexes."""
    group.must("compact", timeout=300)
    group.must("archive", "set", url, "--after", "1s", "--unprotected", "--yes")
    group.await_archived()
    group.must("archive", "set", url, "--after", "1day", "--unprotected", "--yes")
    reads = [-1.0]
    wait_for(
        "the servers to stop reading",
        lambda: reads.append(counted(group, "read_bytes_total")) or reads[-8:] == reads[-1:] * 8,
    )
    return int(group.status()["archive"]["bytes"])


def feed(group: Fleet, *options: object) -> dict[str, list[bytes]]:
    """Each session's payloads, in the order given."""
    found: dict[str, list[bytes]] = {}
    for line in map(json.loads, group.must("feed", *options, timeout=600).splitlines()):
        found.setdefault(line["session"], []).append(base64.b64decode(line["payload"]))
    return found
