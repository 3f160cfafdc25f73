"""In a rolling upgrade, 0.3.0's servers must never take a limited or expired credential for a fuller one.

An issuer is refused until the upgrade is finalised. So one is made from a copy of the folder that claims a later version."""

import json
import shutil
from pathlib import Path

from group import BINARY, is_refused, need, verdict, wait_for
from machines import Machines
from previous_release import previous

g = Machines([2, 2, 1], binary=previous(release="0.3.0")).found()
g.binary = BINARY
g.do("safe-to", "stop", 5, "--wait", most=0)
g.restart(5, BINARY)
g.do("status", "--wait", most=0)


def opens(holder, server):
    flags = "--credentials", f"{g.root}/{holder}", "--api", g.addresses(server)[2]
    return not g.say("vehicles", *flags, dir=f"{g.root}/none", most=200).returncode


def issue(role, name, *flags, **options):
    return g.say("credential", "issue", role, name, "--out", f"{g.root}/{name}", *flags, **options)


issue("admin", "lasting", "--expires", "1d").check_returncode()
issue("admin", "brief", "--expires", "1s").check_returncode()
need(opens("lasting", 1), "an old server to take an admin that will expire")
wait_for("an old server to refuse an expired admin", lambda: not opens("brief", 1))
if not is_refused(issue("issuer", "early"), "finalised"):
    verdict(True, "an issuer was made before the upgrade was finalised")

ahead = shutil.copytree(g.dir, f"{g.root}/ahead", ignore=shutil.ignore_patterns("servers"))
founding = Path(ahead, "founding.json")
founding.write_text(json.dumps(json.loads(founding.read_text()) | {"format": 26}))
issue("issuer", "sso", "--roles", "admin", "--api", g.addresses(9)[2], dir=ahead).check_returncode()
issue("admin", "ada", "--issuer", f"{g.root}/sso").check_returncode()
need(opens("ada", 5), "today's server to take what the issuer gave")
taken = [holder for holder in ("ada", "sso", "brief") if opens(holder, 1)]
verdict(
    taken, f"of an issuer, its admin and an expired one, an old server took: {', '.join(taken) or 'none'}"
)
