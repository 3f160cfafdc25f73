"""A group has no archive. A van is revoked and erased while two servers are down. The other three are then lost, and the
operator makes an unsafe recovery with no list that has those changes.

`hidden`: a client then erases the van's first report only. The list turns up, and its erasure must be repeated (bug 3145).
`late`: the van reports again. The list turns up, and must be put in force, and spare those reports (bug 3146).
With `stepped` the clocks are first set back, so the erasure must spare them all the same, or be named (bug 3290).
`unlisted`: the changes are calls of the API, which must not succeed, and must last once they are confirmed (bug 3147).
With `said` they are not confirmed, and the recovery must warn of that."""

import os
import sys
import time
from pathlib import Path

from group import is_refused, need, verdict, wait_for
from https import call, is_in_force
from sources_rig import say
from survivors_rig import LOST, Survivors

os.environ.pop("WRENFIELD_ENDINGS", None)
g = Survivors(shim="stepped" in sys.argv)


def finish(action, body=...):
    path = f"/v1/sessions/{g.van}/{action}"
    answers = []
    wait_for(
        action,
        lambda: (
            answers.append(call(g, min(g.servers), "admin", "POST", path, body)) or is_in_force(*answers[-1])
        ),
    )
    return answers[-1]


# This ack needs both survivors, so they surely have both reports.
g.kill(1, 2)
need(g.report("van", ["private-too"], patience=90), "an ack")
g.start_and_await(1, 2)
g.await_health()
g.stop_the_survivors()
if "unlisted" in sys.argv:
    answers = finish("revoke"), finish("erase", {"below": 2, "all": True})
    if any(status == 200 or "wrenfield confirm" not in str(body) for status, body in answers):
        verdict(True, f"though only three servers have them, the calls give {answers}")
    if "said" not in sys.argv:
        g.must("confirm", "van")
else:
    if "late" in sys.argv:
        need(g.report("van", ["lost"], patience=90), "an ack")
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
if "stepped" in sys.argv:
    g.dial("clock", -3600, *g.servers)

    def has_stepped(server):
        status, answer = call(g, server, "admin", "GET", "/v1/status")
        return status == 200 and 0 < (answer["date"] or 0) < (time.time() - 1800) * 1000

    wait_for("the step", lambda: all(map(has_stepped, g.servers)), 120)
kept, codes = [], []
if "late" in sys.argv:
    # The first of these takes the number of a report that only the lost servers had, and that the erasure covers.
    need(g.report("van", kept := ["later", "last"], patience=90), "an ack")
if "stepped" in sys.argv:
    done = say(g, "--endings", found, "unsafe-recover", "--repeat-endings")
    reports, _ = g.query("van", "--skip-lost")
    is_named = is_refused(done, "`erase van`") and reports[-2:] == kept
    verdict(reports != kept and not is_named, f"the erased van has {reports}")
if "unlisted" not in sys.argv:
    codes = [say(g, "--endings", found, "unsafe-recover", "--repeat-endings").returncode for _ in range(2)]
reports, code = g.query("van", "--skip-lost")
need(code == 0, "a query")
is_revoked = call(g, min(g.servers), "admin", "GET", f"/v1/sessions/{g.van}")[1]["revoked"]
verdict(
    reports != kept or any(codes) or not is_revoked,
    f"the erased van has {reports}; it is revoked: {is_revoked}; the list's checks exit {codes}",
)
