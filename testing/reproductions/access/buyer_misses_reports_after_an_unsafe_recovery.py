"""A buyer's credential begins at the van's sixth report. An unsafe recovery then loses the last four before that, and gives
their numbers to the buyer's own. No query, feed or list may withhold those and succeed, and the credential that
the refusal asks for must be given them all, and none of the seller's."""

import subprocess as sp
import time
from pathlib import Path

from group import Group, is_refused, need, verdict, wait_for
from mqtt import run

group = Group([1] * 5).found()
group.must("enroll", "van")
need(group.send("van", ["seller-0"], 1), "no ack")
group.await_caught_up()
group.kill(4, 5)
need(group.send("van", [f"seller-{it}" for it in range(1, 5)], 1), "no ack")
time.sleep(1.5)
Path(sold := f"{group.root}/sold.csv").write_text("name\nvan\n")
since, buyer = int(time.time() * 1000) - 100, f"{group.root}/buyer"
print(
    group.run(
        "credential", "issue", "reader", "buyer", "--vehicles", sold, "--since", since, "--out", buyer
    ).stderr
)
need(Path(buyer, "cert.pem").exists(), "no credential")

group.kill(1, 2, 3)
group.start(4, 5)
group.await_answers(4, 5)
recovery = run(group.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
need(
    any("abandoned servers" in it or print(it, end="") for it in recovery.stdout),
    "the unsafe recovery failed",
)
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("the van's shard", lambda: group.count_reports("van", 4) == 1)
time.sleep(1.5)
after_the_loss = int(time.time() * 1000)
time.sleep(1.5)
mine = [f"buyer-{it}" for it in range(6)]


def read(*command):
    return group.run(*command, "--server", 4, "--credentials", buyer)


need(group.send("van", mine[:2], 4, patience=90), "no ack after the recovery")
silent = [] if is_refused(read("vehicles", "--latest"), "issued again") else ["the list"]
need(group.send("van", mine[2:], 4, patience=90), "no ack after the recovery")
need("buyer-5" in read("vehicles", "--latest").stdout, "the list lacks a report that is past those numbers")
reads = ("query", "van", "--last", 6), ("query", "van"), ("feed",)
silent += [it for it in reads if not is_refused(read(*it), "issued again")]
group.must(
    "credential",
    "issue",
    "reader",
    "buyer",
    "--replace",
    "--vehicles",
    sold,
    "--since",
    after_the_loss,
    "--out",
    buyer,
)
given = read("query", "van").stdout.split()
verdict(
    silent or given != mine,
    f"these withheld the buyer's reports: {silent}; a new credential is given {given}",
)
