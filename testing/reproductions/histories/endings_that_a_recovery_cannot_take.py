"""A group has no archive. A van is revoked and erased while two servers are down. The other three are then lost, and the
operator makes an unsafe recovery with no list that has those changes.

`hidden`: a client then erases the van's first report only. The list turns up, and its erasure must be named (bug 3145).
`late`: the list turns up, and should be applied (bug 3146).
`unlisted`: the changes were calls of the API, and should last (bug 3147). With `said`, the recovery must warn of that."""

import os
import sys
from pathlib import Path

from group import need, verdict, wait_for
from https import call
from sources_rig import say
from survivors_rig import LOST, Survivors

os.environ.pop("WRENFIELD_ENDINGS", None)
g = Survivors()


def finish(action, body=...):
    path = f"/v1/sessions/{g.van}/{action}"
    wait_for(action, lambda: call(g, min(g.servers), "admin", "POST", path, body)[0] == 200)


# This ack needs both survivors, so they surely have both reports.
g.kill(1, 2)
need(g.report("van", ["private-too"], patience=90), "an ack")
g.start_and_await(1, 2)
g.await_health()
g.stop_the_survivors()
if "unlisted" in sys.argv:
    finish("revoke")
    finish("erase", {"below": 2, "all": True})
else:
    g.must("revoke", "van")
    g.must("erase", "van", "--yes")
    found = Path(g.dir, "endings.jsonl").rename(f"{g.root}/found.jsonl")
g.lose_the_others()

if "said" in sys.argv:
    said = []
    wait_for(
        "the question",
        lambda: said.append(g.run("unsafe-recover", *LOST, input="").stderr) or "only copies" in said[-1],
    )
    question = said[-1]
    verdict("`wrenfield confirm`" not in question, f"the recovery asks: {question}")

g.recover_unsafely(None)
if "hidden" in sys.argv:
    finish("erase", {"below": 1})
    need(g.query("van", "--skip-lost") == (["private-too"], 0), "the second report is not back")
    if "`erase van`" not in say(g, "--endings", found, "unsafe-recover", "--repeat-endings").stderr:
        verdict(True, "an erased report is given, and the check does not say so")
    g.must("revoke", "van")
    g.must("erase", "van", "--yes")
    code = say(g, "--endings", found, "unsafe-recover", "--repeat-endings").returncode
    verdict(code != 0, f"once both are repeated, the check exits {code}")
if "late" in sys.argv:
    say(g, "--endings", found, "unsafe-recover", "--repeat-endings")
reports, code = g.query("van", "--skip-lost")
need(code == 0, "a query")
verdict(bool(reports), f"the erased van has {reports}")
