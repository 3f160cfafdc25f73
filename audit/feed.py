"""A consumer of `wrenfield feed`, which follows the group through every fault."""

import base64
import json
from collections import defaultdict


class Feed:
    def __init__(self, group):
        self._group, self._path = group, group.scratch / "feed.jsonl"
        self._follow()

    def start_over(self):
        self._process.kill()
        self._process.wait()
        self._follow()

    def so_far(self):
        """Each session's reports, in the order printed."""
        sessions = defaultdict(list)
        *whole_lines, _ = self._path.read_text().split("\n")
        for row in map(json.loads, whole_lines):
            sessions[int(row["session"], 16)].append((row["seq"], base64.b64decode(row["payload"])))
        return sessions

    def _follow(self):
        with open(self._path, "w") as output:
            self._process = self._group.spawn("feed", "feed", "--follow", output=output)
