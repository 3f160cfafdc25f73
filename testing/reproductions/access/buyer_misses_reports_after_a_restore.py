"""A buyer's credential begins at the van's sixth report. A restore loses the last four before that, and gives their
numbers to the buyer's own. No read may withhold those and succeed."""

import os
import shutil
import time
from pathlib import Path

from group import need, verdict
from restore_rig import Fleet

g = Fleet([1] * 5).found()
g.enroll("van")
need(g.report("van", ["seller-0"]), "no ack")
g.take_cold_copy()
need(g.report("van", [f"seller-{it}" for it in range(1, 5)]), "no ack")
time.sleep(1.5)
Path(sold := f"{g.root}/sold.csv").write_text("name\nvan\n")
since, buyer = int(time.time() * 1000) - 100, f"{g.root}/buyer"
g.must("credential", "issue", "reader", "buyer", "--vehicles", sold, "--since", since, "--out", buyer)
g.must_restore("--revoked", os.devnull, disks=[f"{g.root}/copy{it}" for it in g.copied])
shutil.copy(f"{g.dir}/admin/group.id", buyer)  # As the refusal says.
mine = [f"buyer-{it}" for it in range(6)]
need(g.report("van", mine, patience=90), "no ack after the restore")
need(g.query("van", "--last", 6)[0] == mine, "the admin is not given them")
short = {}
for read in ("query", "van"), ("query", "van", "--last", 6):
    done = g.run(*read, "--credentials", buyer, "--api", g.addresses(1)[2])
    print(read, done.returncode, done.stdout[-400:], done.stderr)
    need(not done.returncode or "issued again" in done.stderr, "the read failed for another reason")
    if not done.returncode and done.stdout.count("buyer-") < 6:
        short[" ".join(map(str, read))] = done.stdout.count("buyer-")
verdict(short, f"of the buyer's 6 reports, these gave fewer with exit 0: {short}")
