"""A reader that is limited to later reports calls servers of 0.3.0 that trust its root. They must refuse it, and not
take it for a reader of those vans' whole history. Nor is such a reader issued before the upgrade is finalised."""

import shutil
import subprocess as sp
from pathlib import Path

from group import BINARY, Group, is_refused, verdict
from https import call
from previous_release import previous
from steps import need, say

old = previous(release="0.3.0")
g = Group([1] * 5, binary=old).found()
g.must("enroll", "van")
need(g.send("van", ["seller"], via=1), "an ack")
(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\n")
g.must("credential", "issue", "reader", "whole", "--vehicles", sheet)
session = call(g, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
g.kill(*(servers := list(g.servers)))
for it in servers:
    shutil.copytree(g.data(it), f"{g.root}/old{it}")
shutil.copytree(f"{g.dir}/servers", f"{g.root}/old-folders")

g.binary = BINARY
g.start(*servers)
g.await_health()
issue = "credential", "issue", "reader", "buyer", "--vehicles", sheet, "--since", "1ms"
is_early = not is_refused(say(g, *issue), "finalise")
g.must("upgrade", "--finalise", timeout=300)
g.must(*issue)
need(g.must("query", "van", "--credentials", f"{g.dir}/credentials/buyer.reader") == "", "no earlier report")
# The directory now has the buyer's record, which an earlier client cannot read.
reader = "--credentials", f"{g.dir}/reader", "--api", g.addresses(1)[2]
listed = sp.run([old, "vehicles", *reader], cwd=g.root, capture_output=True, text=True, timeout=60)
print(listed.stdout, listed.stderr)
can_list = not listed.returncode and "van" in listed.stdout

g.kill(*servers)
g.binary = old
for it in servers:
    shutil.rmtree(g.data(it))
    shutil.move(f"{g.root}/old{it}", g.data(it))
shutil.copytree(f"{g.root}/old-folders", f"{g.dir}/servers", dirs_exist_ok=True)
g.start(*servers)
g.await_answers(*servers)
need(call(g, 1, "credentials/whole.reader", "GET", "/v1/directory")[0] == 200, "an undated reader's call")
paths = "/v1/directory", "/v1/feed", f"/v1/sessions/{session}/reports"
answers = [call(g, 1, "credentials/buyer.reader", "GET", it) for it in paths]
is_let_in = any(status not in (0, 401, 403) for status, _ in answers)
verdict(
    is_early or is_let_in or not can_list,
    f"issued before finalising: {is_early}; 0.3.0's readers work: {can_list}; its servers answer {answers}",
)
