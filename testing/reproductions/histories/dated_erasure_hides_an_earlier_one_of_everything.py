"""docs/erasure.md: `wrenfield confirm` puts an erasure of the API's in `endings.jsonl`, and a restore takes whatever that has.

The disks are copied, and a call of the API erases all of a van's reports. After a power cut, `erase --until` a time among them finds
nothing more, and `confirm` lists the van's erasure. A restore from the copies serves the erased reports from after that time.

With --control there is no `erase --until`."""

import os
import shutil
import time

from group import need, verdict, wait_for
from https import call
from restore_rig import Fleet
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
van = g.enroll("van")


def power_cut(meanwhile=lambda server: None):
    g.await_caught_up()
    g.kill(*(servers := list(g.servers)))
    done = [meanwhile(it) for it in servers]
    g.start(*servers)
    g.await_health()
    return done


need(g.report("van", ["seller"]), "acks")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
need(g.report("van", ["buyer-1", "buyer-2"]), "acks")
copies = power_cut(lambda it: shutil.copytree(g.data(it), f"{g.root}/copy{it}"))
erase = lambda: call(g, 1, "admin", "POST", f"/v1/sessions/{van}/erase", {"below": 3})
wait_for("the erasure", lambda: erase()[0] == 200)
power_cut()
need(CONTROL or say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the second erasure")
need(say(g, "confirm", "van").returncode == 0 and g.query("van") == ([], 0), "a confirmed erasure of all")

g.must_restore("--revoked", os.devnull, disks=copies)
back = g.query("van", "--skip-lost")[0]
verdict(back, f"the restored group serves {back}")
