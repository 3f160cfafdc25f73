"""The argument chooses the case.

cancel   A van does a rollout's command, and 40 more. A cancel of the rollout must then fail.
expired  A half-sent rollout expires. A mailbox that lacks it may have forgotten it, so its cancel must fail.
reader   A van does 40 commands while a new reader of the feed is stuck on its first batch. It must get them, or fail.
sender   One sender is refused the cancel of another's half-sent rollout, which must go on."""

import json
import subprocess as sp
import sys
from pathlib import Path

from group import Group, verdict
from restore_rig import wait_for

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
for van in "busy", "parked":
    group.must("enroll", van)
fleet, fed, go, cursors = (Path(group.root, it) for it in ("fleet.csv", "fed", "go", "cursors"))
fleet.write_text("name\nbusy\nparked\n")
order = "--key", "order-17", "--payload", "unlock"


def do_forty():
    for _ in range(4):
        for number in range(10):
            group.must("command", "send", "busy", "--payload", number)
        group.must("receive", "busy", "--to", group.addresses(1)[0], "--exec", "cat", "--patience", 60)


def as_sender(name):
    return "--credentials", f"{group.dir}/credentials/{name}.sender"


if sys.argv[1] == "cancel":
    group.must("command", "send", "--vehicles", fleet, *order)
    do_forty()
    cancel = group.run("command", "cancel", "--vehicles", fleet, "--key", "order-17")
    verdict(cancel.returncode == 0, f"the cancel exited {cancel.returncode}")
elif sys.argv[1] == "expired":
    wait_for(
        "a send", lambda: group.run("command", "send", "parked", *order, "--expires", "5s").returncode == 0
    )
    wait_for("its expiry", lambda: "expired" in group.must("command", "status", "parked"))
    cancel = group.run("command", "cancel", "--vehicles", fleet, "--key", "order-17")
    verdict("may have forgotten" not in cancel.stderr, f"the cancel exited {cancel.returncode}")
elif sys.argv[1] == "reader":
    feed = (
        "command",
        "feed",
        "--cursors",
        cursors,
        "--exec",
        f"cat >> {fed}; until [ -e {go} ]; do sleep 0.2; done",
    )
    group.must("command", "send", "busy", *order)
    with sp.Popen(group.command(*feed)) as reader:
        try:
            wait_for("a first batch", fed.exists)
            do_forty()
        finally:
            go.touch()
    codes = reader.returncode, group.run(*feed).returncode
    results = sum(json.loads(it)["state"] == "done" for it in open(fed))
    verdict(codes == (0, 0) and results < 41, f"the feed exited {codes}, with {results} of 41 results")
else:
    sent = json.loads(group.must("command", "send", "busy", *order, "--json"))
    group.must("credential", "issue", "sender", "other")
    group.run("command", "cancel", "--vehicles", fleet, "--id", sent["id"], *as_sender("other"))
    rest = group.run("command", "send", "--vehicles", fleet, *order, *as_sender("dispatch"))
    verdict(rest.returncode, f"the rest of the rollout exited {rest.returncode}")
