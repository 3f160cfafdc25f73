"""A shell loop or a supervisor holds the output open: `while :; do wrenfield feed --cursors c; done >> feed.jsonl`.
The file is rotated as docs/data.md says. Later runs must not move their cursors past lines that are in no file.
The control does not rotate."""

import base64
import json
import subprocess as sp
import sys
from pathlib import Path

from group import Group, need, verdict

g = Group([1] * 5).found()
g.must("enroll", "van")
path = Path(g.root, "feed.jsonl")
feed = lambda out: sp.run(
    g.command("feed", "--cursors", f"{g.root}/cursors"), stdout=out, stderr=sp.PIPE, text=True
)
read = lambda: [base64.b64decode(json.loads(it)["payload"]).decode() for it in path.read_text().split()]
held, got = path.open("a"), []
need(g.send("van", ["a"], 1), "send")
need(feed(held).returncode == 0, "the first run")
if "--control" not in sys.argv:
    got += read()
    path.unlink()
need(g.send("van", ["b"], 1), "send")
second = feed(held)
need(g.send("van", ["c"], 1), "send")
need(feed(path.open("a")).returncode == 0, "a run after the loop was restarted")
got += read()
verdict(
    "b" not in got,
    f"the files had {got}; the second run exited {second.returncode} and said {second.stderr!r}",
)
