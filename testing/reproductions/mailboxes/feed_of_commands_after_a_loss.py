"""`command feed --cursors` must go on after a loss, and give the results that come after it.

restore:  clocks were an hour fast in the history that a restore loses, so new changes have lower numbers than the cursor.
late:     the same, but the reader returns only once the new history has passed its cursor.
behind:   the same, and new results are forgotten before it returns. It must say so.
unnamed:  the same as the first, with cursors of 0.3.0, which name no history. The API must refuse them.
unnamed-late: their reader returns late.
recovery: an unsafe recovery loses a result. Group time may go back then too, so the feed must begin again.
split:    clocks are right, and the reader has had 40 results, of which 8 are forgotten. A restore loses only a split.
pushed:   the same with no split. The van's next command pushes out a result that the reader has had.
unread:   the same, but the reader had not had that result. It must say so."""

import sys
from pathlib import Path

from group import is_refused, need, verdict
from https import call
from restore_rig import wait_for
from results_rig import Results
from steps import say
from survivors_rig import Survivors

(mode,) = sys.argv[1:]
group = Survivors(shim=True)
reader = Results(group)


def jump_ahead(seconds):
    """Group time keeps the lead that the clocks have at a cold start."""
    group.power_off(*(servers := list(group.servers)))
    group.dial("clock", seconds, *servers)
    group.start(*servers)
    wait_for("leaders", lambda: group.run("command", "status", "van").returncode == 0)
    group.dial("clock", "", *servers)


def carry_out_40(then=lambda: None):
    for ten in range(4):
        reader.carry_out(*[f"{ten}{it}" for it in range(10)])
        then()


def restore_after(lost):
    copies = reader.copy_disks()
    lost()
    group.must(*reader.feed)
    reader.restore(copies)


def read_a_lost_result():
    reader.carry_out("lost")
    group.must(*reader.feed)
    need("lost" in reader.given(), "the lost result")


def ask_for(cursor):
    answers = []
    ask = lambda: call(group, 1, "admin", "GET", f"/v1/commands/feed?cursor={cursor}")
    wait_for("an answer", lambda: answers.append(ask()) or answers[-1][0] not in (0, 503))
    return answers[-1]


if mode in ("split", "pushed"):
    carry_out_40(then=lambda: group.must(*reader.feed))
    restore_after(lambda: mode == "split" and group.must("split", int(group.van[:4], 16)))
    if mode == "pushed":
        reader.carry_out("new")
    verdict(is_refused(say(group, *reader.feed), "were forgotten"), f"it has {len(reader.given())} results")

reader.carry_out("old")
if mode == "unread":
    group.must(*reader.feed)
    for eight in range(4):
        reader.carry_out(*[f"{eight}{it}" for it in range(8)])
    reader.restore(reader.copy_disks())
    reader.carry_out("new")
    verdict(
        not is_refused(say(group, *reader.feed), "were forgotten"), f"it has {len(reader.given())} results"
    )
if mode == "recovery":
    group.stop_the_survivors()
    read_a_lost_result()
    reader.out.write_text("")
    group.lose_the_others()
    group.recover_unsafely(None)
else:
    restore_after(lambda: (jump_ahead(3600), read_a_lost_result()))
reader.carry_out("new", via=4)
if mode.endswith("late"):
    jump_ahead(7200)
    reader.carry_out("later")
if mode == "behind":
    carry_out_40()
    verdict(
        not is_refused(say(group, *reader.feed), "were forgotten"), f"it has {len(reader.given())} results"
    )
elif mode.startswith("unnamed"):
    file = Path(group.root, "cursors")
    places = [it.split("/")[0].split("-") for it in file.read_text().split()]
    cursors = [f"{it[0]}-{it[-1]}" for it in places]
    file.write_text("\n".join(cursors))
    answers = [ask_for(it) for it in cursors if not it.endswith("-0")]
    need(answers, "a cursor that has moved")
    if any(status != 400 or "begin again" not in page["error"] for status, page in answers):
        verdict(True, f"they were not refused: {answers}")
group.must(*reader.feed)
verdict({"old", "new"} - reader.given(), f"the reader has {sorted(reader.given())}")
