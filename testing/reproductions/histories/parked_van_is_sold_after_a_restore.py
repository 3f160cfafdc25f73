"""A van has been parked since before a restore, so its lost span has 30 days to run. A time after the restore must still
become a sequence number: its buyer gets only what it saves from then on, and `erase --until` takes only the rest."""

import json
import os
import time
from pathlib import Path

from group import need, verdict, wait_for
from restore_rig import Fleet
from steps import say

g = Fleet([1] * 5).found()
for van in "parked", "busy":
    g.enroll(van)
    need(g.report(van, ["seller-0", "seller-1"], patience=90), "acks")
g.must_restore("--revoked", os.devnull)
need(g.report("busy", ["seller-2"], patience=90), "acks")
sale = json.loads(g.must("query", "busy", "--last", 1, "--format", "json"))[0]["received_ms"] + 5000
wait_for("the sale to pass", lambda: time.time() * 1000 > sale + 1000)
(sheet := Path(g.root, "sold.csv")).write_text("name\nparked\nbusy\n")

issued = say(g, "credential", "issue", "reader", "buyer", "--vehicles", sheet, "--since", sale)
if issued.returncode:
    verdict(need("abandoned" in issued.stderr, issued.stderr), "the time is refused")
buyer = "--credentials", f"{g.dir}/credentials/buyer.reader"
seen = [g.query(van, *buyer) for van in ("parked", "busy")]
g.must("erase", "--vehicles", sheet, "--until", sale, "--yes")
need(g.report("parked", ["buyer-0"], patience=90), "acks")
seen += [g.query("parked", *buyer), g.query("parked"), g.query("busy")]
wanted = [(it, 0) for it in ([], [], ["buyer-0"], ["buyer-0"], [])]
verdict(seen != wanted, f"the buyer and then an admin saw {seen}")
