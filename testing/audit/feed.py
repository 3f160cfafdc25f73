"""Two readers of the feed: `wrenfield feed`, and one that keeps cursors of its own."""

import base64
import json
import random
import subprocess
from collections import defaultdict

from api import Connection


class Feed:
    def __init__(self, group, sessions):
        """With no sessions named, it keeps all."""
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
            keep(row, sessions)
        return sessions

    def _follow(self):
        """Keeps only the audit's own sessions, since other load may be far greater."""
        self._process = self._group.spawn("feed", "feed", "--follow", *self.options, output=subprocess.PIPE)
        with open(self._path, "w") as output:
            only_ours = ["grep", "--line-buffered", "--fixed-strings", self._patterns]
            self._filter = subprocess.Popen(only_ours, stdin=self._process.stdout, stdout=output)


class Cursors:
    """Reads over HTTPS, from any server and only when it is told to, so its cursors can grow old."""

    def __init__(self, group, context):
        self._group, self._context, self._connections = group, context, {}
        self._roots, self._cursors = [], []
        self.sessions = defaultdict(list)

    def find_roots(self):
        """Says whether a server answered."""
        if listed := self._get("/v1/feed"):
            new_roots = listed["cursors"][len(self._roots) :]  # those of new sites come last
            self._roots += new_roots
            self._cursors += new_roots
        return bool(listed)

    def advance(self, page_bytes=256 * 1024):
        """Reads one page at each cursor, and says whether all have caught up."""
        cursors, self._cursors, caught_up = self._cursors, [], True
        for cursor in cursors:
            page = self._get(f"/v1/feed/{cursor}?page_bytes={page_bytes}")
            for row in page["reports"] if page else ():
                keep(row, self.sessions)
            self._cursors += page.get("children") or [page["next"]] if page else [cursor]
            caught_up &= bool(page) and page["end_ms"] is not None and page["read_until_ms"] >= page["end_ms"]
        return caught_up

    def _get(self, path):
        host = random.choice(self._group.servers).host
        connection = self._connections.setdefault(host, Connection(host, self._context, 10))
        status, body = connection.call("GET", path)
        return json.loads(body) if status == 200 else None


def keep(row, sessions):
    sessions[int(row["session"], 16)].append((row["seq"], base64.b64decode(row["payload"])))
