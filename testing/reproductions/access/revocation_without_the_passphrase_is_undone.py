"""An unsafe recovery repeats a `credential revoke` that was ordered from its folder. That must hold though the root key is
under a passphrase, and the command went on without it. The group has no archive. Two servers are down meanwhile, and
the other three are then lost."""

import os
import subprocess as sp
from pathlib import Path

from group import need, verdict, wait_for
from restore_rig import Fleet
from steps import say

g = Fleet([1] * 5).found()
g.enroll("van")
need(g.report("van", ["secret"]), "acks")
g.must("credential", "issue", "reader", "leaked", "--out", leaked := f"{g.root}/leaked")
(passphrase := Path(g.root, "passphrase")).write_text("twelve characters or more\n")
g.must("root", "passphrase", "--new-passphrase-file", passphrase)


def reads(*options):
    return g.query("van", *options)[0] == ["secret"]


need(reads("--credentials", leaked), "the reader never worked")
g.await_caught_up()

g.kill(4, 5)
need(say(g, "credential", "revoke", "leaked").returncode == 0, "the revocation")
need(not reads("--credentials", leaked), "it was not in force")
os.environ.update(WRENFIELD_PASSPHRASE_FILE=str(passphrase))
g.kill(1, 2, 3)
g.start(4, 5)
g.await_answers(4, 5)
recovery = sp.Popen(g.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, text=True)
need(any("waiting for repair" in line for line in recovery.stdout), "the recovery was refused")
for site in "s1", "s2", "s3":
    g.add(site)
need(recovery.wait(180) == 0, "the recovery")
wait_for("the group to answer", reads)
say(g, "credential", "list")
verdict(
    reads("--credentials", leaked), f"the revoked reader is given {g.query('van', '--credentials', leaked)}"
)
