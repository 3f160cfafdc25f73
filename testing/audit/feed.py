"""A consumer of `wrenfield feed`, which follows the group through every fault."""

import base64
import json
import subprocess
from collections import defaultdict


class Feed:
    def __init__(self, group, sessions):
        self._patterns = "\n".join(f"{session:016x}" for session in sessions)
        self._group, self._path = group, group.scratch / "feed.jsonl"
        self.options = []
        self._follow()

    def start_over(self):
        self._process.kill()
        self._filter.wait()
        self._follow()

    def so_far(self):
        """Each session's reports, in the order printed."""
        sessions = defaultdict(list)
        *whole_lines, _ = self._path.read_text().split("\n")
        for row in map(json.loads, whole_lines):
            sessions[int(row["session"], 16)].append((row["seq"], base64.b64decode(row["payload"])))
        return sessions

    def _follow(self):
        """Keeps only the audit's own sessions, since other load may be far greater."""
        self._process = self._group.spawn("feed", "feed", "--follow", *self.options, output=subprocess.PIPE)
        with open(self._path, "w") as output:
            only_ours = ["grep", "--line-buffered", "--fixed-strings", self._patterns]
            self._filter = subprocess.Popen(only_ours, stdin=self._process.stdout, stdout=output)
